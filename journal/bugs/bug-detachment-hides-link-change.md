# `vm migrate` raised a link that was set down just before `port detach`

- **Found by** an independent tester, a model.
- **Symptom.** The guest answered on its target, although its owner had disconnected it.
- **Cause.** A disconnection overwrites the link's state in QEMU, and the driver samples it only every 250 ms.
- **Fix.** QEMU stops the queues of a link that is down, and the agent records their state at a detachment. Started queues prove that the link was up. Stopped ones may also be those of a paused guest, so if the last sample said up, the command asks for `--link-state`.
- **Rejected.** Faster samples only shorten the interval, and each takes QEMU's global lock. Asking after every disconnection would leave a guest paused whenever its source's agent dies, which the manual promises to survive.
- **Tests.** `detachment_reveals_a_link_change_after_the_last_sample`.
- **Cases.** `prompt_disconnection_raises_disabled_link`.
- **Cost.** One request to the source's agent during the pause, only after a disconnection. A port that is detached from a paused guest during its migration needs `--link-state`.

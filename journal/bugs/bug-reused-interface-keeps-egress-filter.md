# An uplink that had been a guest side dropped every frame

**Found by** the independent tester of clients, a model.

**Symptom.** After `port attach` with the interfaces swapped, a detach and the right attach, all egress was lost.

**Cause.** The guest side's egress filter stays after a detach, and passes only frames with the agent's mark. A TAP uplink also kept the ingress filter.

**Fix.** Attaching deletes those filters from the uplink, if their program is the agent's. Marking the uplink's frames was rejected: the mark survives a veth within one namespace, so the host could route such a frame past another guest's filter.

**Test.** `an_uplink_loses_the_filters_of_a_guest_side_and_keeps_any_other`. **Case.** `reused_interface_keeps_egress_filter`.

**Cost.** One more run of `tc` for each attachment, and two for a TAP uplink. A port that is already in this state needs a detach and an attach.

# A repeat of a finished `fence-witnesses` got 404

- **Found by** reading, by the independent API tester, a model.
- **Symptom.** If the response was lost, the repeat with the same key said that the set does not exist.
- **Cause.** The handler looked for the set before it looked at the key.
- **Fix.** A missing set is no refusal if the key was accepted.
- **Tests.** The test of data from release 0.1, in `client/released_data.rs`, sends its fence twice.
- **Cost.** None.

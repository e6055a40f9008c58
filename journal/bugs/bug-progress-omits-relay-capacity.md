# The conditions of Progress and Recovery were incomplete

- **Found by** the independent tester of the operator's tools, a model. The behavior is that of release 0.2.
- **Symptom.** docs/promises.md promised Progress while relays are down. A change got 504 once the remaining relays had no room for the fleet, as docs/operations.md says.
- **Cause.** The leader does not wait out hosts that lack a relay only because there is no room, since that would stop their traffic and break P6.
- **Change.** The page now has that condition, and two cases in which Recovery needs an operator: a majority's lost disks, and an expired certificate. This is a weaker text, and no fix.
- **Test.** None: a host without any path gets no change, so either its change waits or its traffic stops.

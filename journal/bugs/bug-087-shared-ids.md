# Nodes with one id displaced each other

**Found by** the independent fencing and operator testers, models. A dedicated witness disabled the witness of the store node with its id. Of two relays with one certificate, the leader listed one, and later none.

**Cause.** Registrations and the directory were keyed by id alone.

**Fix.** The directory is keyed by id and address. Witnesses of 0.2 look up their registration by id, so that key stays: the id belongs to the store node, and the leader does not register the dedicated witness.

**Tests.** `shared_ids::*`. Cases: `witness_supersedes_store_with_same_id`, `shared_relay_certificate_blocks_changes`.

**Cost.** Such a witness is never ready, and `EpochwallWitnessInactive` names it.

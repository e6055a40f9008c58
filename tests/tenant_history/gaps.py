"""Derives from a record of `history_load.py` which connection tables may have a gap that a restore turns into drops.

For one timeout after a restore, every reverse flow may have been allowed before it. So a loss, or a late gap whose last copy is
older than the restore, drops new UDP flows (docs/limits.md). Each cause below is one that docs/packets.md names.
"""

import datetime
import itertools
import re
import time
from typing import NamedTuple

from tenant_history.objects import INFINITY

UDP_STREAM_TIMEOUT = 180
# An agent logs a session after the actions that open its gates.
LOG_DELAY = 0.1
SESSION_LINE = re.compile(r"^(\S+) +INFO session (opened|ended)\b.* session=(\d+)$", re.MULTILINE)


class Session(NamedTuple):
    revision: int
    opened: float
    # When the agent learned that its previous session had ended, or infinity if this one replaced it.
    previous_end: float


class Gap(NamedTuple):
    """The state of the VM's table from the call at `sent` on, in gates of `epoch` or later."""

    sent: float
    epoch: int
    # Minus infinity without a gap.
    expiry: float


def read_sessions(log_file):
    """Returns the sessions in an agent's log, with times of `time.monotonic`."""
    sessions, previous_end, offset = [], INFINITY, time.monotonic() - time.time()
    for timestamp, event, revision in SESSION_LINE.findall(log_file.read_text()):
        moment = datetime.datetime.fromisoformat(timestamp).timestamp() + offset
        if event == "ended":
            previous_end = moment
        elif not sessions or sessions[-1].revision != int(revision):
            sessions.append(Session(int(revision), moment, previous_end))
            previous_end = INFINITY
    return sessions


def apply_move(placement, move):
    """Returns the VM's (host, staged target) after `move`, from those in `placement`."""
    host, target = placement
    return {
        "place": (move["host"], None),
        "bulk": (move["host"], target if move["host"] == host else None),
        "migration": (host, move["host"]),
        "cutover": (target or host, None),
        "abort": (host, None),
        "delete": (None, None),
    }[move["kind"]]


class GapTracker:
    """Follows the table of one VM through its moves, in the order of their revisions."""

    def __init__(self, record, vm, restore, get_identity):
        """`get_identity(revision)` returns the VM's creation revision, or None."""
        self.record, self.restore, self.get_identity = record, restore, get_identity
        self.gates = [(probe[8], probe[10]) for probe in record["probes"] if probe[1] == vm and probe[10]]
        self.placement, self.staging, self.expiry = (None, None), None, -INFINITY
        # For each host with a table from before the restore, the expiry of its gap, or None if the VM had left it.
        self.kept_tables = {}

    def list_gaps(self, moves):
        """Returns a `Gap` for the restored grant, and for each later move."""
        history, backup_placement = self.restore["history"], (None, None)
        moves = sorted((move for move in moves if "revision" in move), key=lambda move: move["revision"])
        for move in (move for move in moves if move["revision"] < history):
            self.follow_move(move)
            if move["revision"] <= self.restore["backup_revision"]:
                backup_placement = self.placement
        host, target = self.placement
        self.kept_tables.update({target: None, host: None if target else self.expiry})
        self.placement, self.staging, self.expiry = backup_placement, None, -INFINITY
        if backup_placement[0]:
            self.expiry = self.take_kept_table(backup_placement[0], history, self.compute_loss_expiry(history))
        gaps = [Gap(self.restore["start"], 0, self.expiry)]
        for move in (move for move in moves if move["revision"] > history):
            self.follow_move(move)
            gaps.append(Gap(move["sent"], move["epoch"], self.expiry))
        return gaps

    def follow_move(self, move):
        old_placement, self.placement = self.placement, apply_move(self.placement, move)
        kind, loss_expiry = move["kind"], self.compute_loss_expiry(move["epoch"])
        is_restored = move["revision"] > self.restore["history"]
        if kind == "migration":
            self.staging = move
            self.kept_tables.pop(move["host"], None)
            return
        if kind == "bulk" and old_placement[0] == move["host"]:
            return
        staging, self.staging = self.staging, None
        hosts = {*old_placement, self.placement[0]} - {None}
        if not is_restored and self.is_delivery_interrupted(hosts, staging or move, move):
            self.kept_tables.update(dict.fromkeys(hosts))
            if staging:
                self.expiry = loss_expiry
        if kind == "delete":
            self.expiry = -INFINITY
        elif kind == "cutover":
            # The target has no copy for this epoch: the staging was restored, unconfirmed, or revoked for a recovery.
            if not staging or staging["opened"] > move["sent"] or staging["epoch"] != move["epoch"]:
                self.expiry = loss_expiry
        elif kind != "abort":
            # Even a cold move hands the table on, with its gaps.
            if is_restored and move["host"] in self.kept_tables:
                self.expiry = self.take_kept_table(move["host"], move["revision"], loss_expiry)
            if self.may_have_reached_earlier_session(move):
                self.expiry = loss_expiry

    def take_kept_table(self, host, revision, loss_expiry):
        """Returns the expiry of the gap with which `host` opens a placement of `revision`."""
        expiry, identity = self.kept_tables.pop(host, None), self.get_identity(revision)
        is_same_vm = identity is not None and identity == self.get_identity(self.restore["history"] - 1)
        return expiry if expiry is not None and is_same_vm else loss_expiry

    def find_first_gate(self, epoch):
        return min((received for received, other in self.gates if other >= epoch), default=INFINITY)

    def compute_loss_expiry(self, epoch):
        return self.find_first_gate(epoch) + UDP_STREAM_TIMEOUT

    def may_have_reached_earlier_session(self, placement):
        """Whether a session of an earlier process may have had `placement`, and the gate first opened in a later one."""
        # A bulk load is acknowledged before the gate opens.
        opened = placement["opened"] if placement["kind"] == "place" else INFINITY
        gate_time, host = min(opened, self.find_first_gate(placement["epoch"])) + LOG_DELAY, placement["host"]
        restarts = [
            fault
            for fault in self.record["faults"]
            if host in fault["nodes"] and fault["kind"].startswith(("kill", "stop", "take-over"))
        ]
        return any(
            session.revision > placement["epoch"]
            and session.opened < gate_time
            and session.previous_end > placement["sent"]
            and any(
                previous.opened < fault["end"] + LOG_DELAY and fault["start"] < session.opened for fault in restarts
            )
            for previous, session in itertools.pairwise(self.record["sessions"][host])
        )

    def is_delivery_interrupted(self, hosts, first_move, last_move):
        """Whether a fault during the moves has ended the session of one of `hosts`, or has lasted until the restore."""
        end, lease = min(last_move["opened"], last_move["acknowledged"], self.restore["start"]), self.record["lease"]
        for fault in self.record["faults"]:
            is_overlapping = fault["start"] < end and first_move["sent"] < fault["end"]
            if is_overlapping and not fault["kind"].startswith("take-over"):
                sessions = (
                    session for host in hosts & set(fault["nodes"]) for session in self.record["sessions"][host]
                )
                has_new_session = any(
                    first_move["epoch"] < session.revision < self.restore["history"] for session in sessions
                )
                if has_new_session or hosts & set(fault["nodes"]) and fault["end"] + lease > self.restore["start"]:
                    return True
        return False

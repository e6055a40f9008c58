"""A cluster in which each node has its own wall clock. Needs libfaketime."""

from driver.clocks import find_faketime_library
from driver.cluster import Cluster

DAY_SECONDS = 86400


class SteppedClockCluster(Cluster):
    def set_clock_offset(self, offset_days, *nodes):
        """A running node reads the new offset within 1 s."""
        for node in nodes:
            (self.directory / "offset.new").write_text(f"{offset_days * DAY_SECONDS:+}\n")
            (self.directory / "offset.new").rename(self.directory / f"{node}.offset")

    def build_command(self, node):
        if not (offset_file := self.directory / f"{node}.offset").exists():
            self.set_clock_offset(0, node)
        variables = [f"LD_PRELOAD={find_faketime_library()}", f"FAKETIME_TIMESTAMP_FILE={offset_file}"]
        variables += ["FAKETIME_CACHE_DURATION=1", "DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
        return ["env", *variables, *super().build_command(node)]

"""The Epochwall resources that represent Neutron's, and their ids."""

import re
from dataclasses import dataclass
from enum import StrEnum

UUID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
# In each project, the policy of the ports without port security.
UNFILTERED_POLICY_NAME = "neutron-unfiltered"


class Kind(StrEnum):
    ADDRESS_SET = "address-sets"
    """`PROJECT.ADDRESS_GROUP`"""
    POLICY = "policies"
    """`PROJECT.SECURITY_GROUP`"""
    VM = "vms"
    """`PORT`"""
    PLACEMENT = "placements"
    """The host and the migration of the VM `PORT`."""


@dataclass(frozen=True, order=True)
class Resource:
    kind: Kind
    id: str

    @staticmethod
    def from_project(kind: Kind, project_id: str, neutron_id: str) -> "Resource":
        return Resource(kind, f"{project_id}.{neutron_id}")

    @property
    def path(self) -> str:
        return f"/v1/{Kind.VM if self.kind == Kind.PLACEMENT else self.kind}/{self.id}"

    @property
    def tenant(self) -> str | None:
        """The owner of a policy or an address set."""
        return self.id.rpartition(".")[0] or None

    @property
    def neutron_id(self) -> str:
        return self.id.rpartition(".")[2]

    @property
    def is_neutron_owned(self) -> bool:
        """Whether the id has the form of those that the driver creates."""
        return (self.tenant is None) == (self.kind in (Kind.VM, Kind.PLACEMENT)) and (
            UUID_PATTERN.fullmatch(self.neutron_id) is not None or self.neutron_id == UNFILTERED_POLICY_NAME
        )

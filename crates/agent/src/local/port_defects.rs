//! The description of a correct port. An attachment, its repeat, a restart, each change of an interface and each query of the
//! port's state compare the host with it. The inspection blocks, and runs no program.

use std::io;

use anyhow::Result;
use epochwall_datapath::{PortId, PortStatus};
use epochwall_host_network::{LinkState, PeerDefect, UserSpaceMembers};

use super::isolation::{IsolatedLink, Isolation};
use super::ports::PortRecord;
use crate::AgentNode;

pub(super) const GUEST_SIDE: usize = 0;
pub(super) const UPLINK_SIDE: usize = 1;

/// A difference from a correct port. A `usize` is [`GUEST_SIDE`] or [`UPLINK_SIDE`].
pub(super) enum Defect {
    /// The record has a former name of an interface.
    OutdatedName,
    /// The interface lacks its [mark](LinkState::format_port_mark), so a rename would lose it.
    NoMark(usize),
    /// The flow cache redirects frames to the index of a lost interface, which another interface can get.
    StaleCache,
    /// The interface has left the network namespace and returned, which unbinds a packet socket.
    UnboundSocket,
    /// Another tcx program precedes that of the flow cache.
    DisplacedCache,
    /// The host's own stack can exchange frames with the interface.
    NoIsolation(usize, Isolation),
    /// A user-space switch reads the guest's frames before the filter drops them.
    UserSpaceSwitch,
    /// The guest's side is in a Linux bridge or a bond. That gets no frame for as long as the filter exists.
    Master,
    /// The agent has set the interface down for another defect.
    Closed(usize),
    Peer(PeerDefect),
}

impl Defect {
    /// Returns the side that must be down, because frames would bypass the rules.
    pub fn get_exposed_side(&self) -> Option<usize> {
        match *self {
            Self::NoIsolation(side, _) => Some(side),
            Self::UserSpaceSwitch => Some(GUEST_SIDE),
            _ => None,
        }
    }
}

/// The alternative name of an interface that the agent has set down. It lasts as long as that state does.
pub(super) fn format_closed_name(link: &LinkState) -> String {
    format!("epochwall-closed-{}", link.index)
}

pub(super) struct PortInspection {
    /// `None` for a side that is a socket, or whose interface is deleted.
    pub sides: [Option<IsolatedLink>; 2],
    /// With the present names of the interfaces.
    pub record: PortRecord,
    /// In the order of their repair.
    pub defects: Vec<Defect>,
}

impl PortRecord {
    /// Also returns the record with the present names of the interfaces.
    ///
    /// An interface that enters the network namespace keeps its index if that is free. So the one with a recorded index is the
    /// port's only if it also has the recorded name or the mark.
    pub fn read_links(&self) -> io::Result<([Option<LinkState>; 2], Self)> {
        let [guest, uplink] = self.interface_indexes.map(|index| index.map(LinkState::read_by_index).transpose());
        let (mut links, mut record) = ([guest?.flatten(), uplink?.flatten()], self.clone());
        for (name, link) in [&mut record.spec.tap, &mut record.spec.uplink].into_iter().zip(&mut links) {
            let Some((name, candidate)) = name.as_mut().zip(link.as_ref()) else { continue };
            if candidate.name == *name || candidate.alternative_names.contains(name) {
                continue;
            }
            if candidate.has_port_mark()? {
                name.clone_from(&candidate.name);
            } else {
                *link = None;
            }
        }
        Ok((links, record))
    }

    /// Returns the interfaces. A mark that remains has no effect without a record.
    pub fn remove_marks(&self) -> io::Result<[Option<LinkState>; 2]> {
        let (links, _) = self.read_links()?;
        links.iter().flatten().for_each(|link| _ = link.set_port_mark(false));
        Ok(links)
    }
}

impl AgentNode {
    /// `status` is `None` if the datapath lacks the port.
    pub(super) fn inspect_port(
        &self,
        id: &PortId,
        record: &PortRecord,
        status: Option<&PortStatus>,
        members: &UserSpaceMembers,
    ) -> Result<PortInspection> {
        let ([guest, uplink], current_record) = record.read_links()?;
        let mut defects = Vec::from_iter((current_record != *record).then_some(Defect::OutdatedName));
        if guest.is_some() && uplink.is_some() && status.is_some_and(|status| status.mtus.is_none()) {
            defects.push(Defect::UnboundSocket);
        }
        if guest.is_some() && uplink.is_some() {
            defects.extend(self.is_program_displaced(id).then_some(Defect::DisplacedCache));
        } else if status.is_some_and(|status| status.cache_hit_count.is_some()) {
            defects.push(Defect::StaleCache);
        }
        let sides = [(guest, true), (uplink, false)]
            .map(|(link, is_guest_side)| Some(IsolatedLink::new(link?, is_guest_side, self.list_cache_program_ids())));
        for (index, side) in sides.iter().enumerate().filter_map(|(index, side)| Some((index, side.as_ref()?))) {
            let isolation = side.inspect_isolation()?.into_iter().find(|isolation| !isolation.is_effective());
            defects.extend(isolation.map(|isolation| Defect::NoIsolation(index, isolation)));
            let link = &side.link;
            defects.extend((!link.has_port_mark()?).then_some(Defect::NoMark(index)));
            if index == GUEST_SIDE {
                defects.extend(members.contains_interface(link.index).then_some(Defect::UserSpaceSwitch));
                defects.extend((link.master_index.is_some() && !link.is_in_kernel_switch()).then_some(Defect::Master));
            } else {
                defects.extend(PeerDefect::inspect_peer(link, members)?.into_iter().map(Defect::Peer));
            }
            defects.extend(link.alternative_names.contains(&format_closed_name(link)).then_some(Defect::Closed(index)));
        }
        Ok(PortInspection { sides, record: current_record, defects })
    }
}

impl PortInspection {
    fn get_name(&self, side: usize) -> &str {
        self.sides[side].as_ref().map_or("", |side| &side.link.name)
    }

    /// Returns `None` unless `defect` stops frames, or lets them bypass the rules.
    pub fn describe_defect(&self, defect: &Defect) -> Option<String> {
        Some(match *defect {
            Defect::OutdatedName | Defect::NoMark(_) | Defect::StaleCache | Defect::Master | Defect::Closed(_) => {
                return None;
            }
            Defect::Peer(ref defect) => return defect.describe_fault(),
            Defect::UnboundSocket => "an interface has left the network namespace and returned".to_owned(),
            Defect::DisplacedCache => "another tcx program precedes that of the flow cache".to_owned(),
            Defect::NoIsolation(side, Isolation::ForeignProgram(id)) => {
                format!("{}: the tcx program {id} precedes the port's filter", self.get_name(side))
            }
            Defect::NoIsolation(side, _) => {
                format!("{}: the port's filter is missing, or follows another", self.get_name(side))
            }
            Defect::UserSpaceSwitch => format!(
                "{}: Open vSwitch reads the interface without a filter, so the agent keeps it down; delete it from the switch",
                self.get_name(GUEST_SIDE)
            ),
        })
    }

    /// A guest's TAP has no carrier until its hypervisor opens it.
    pub fn list_faults(&self) -> Vec<String> {
        let describe_link = |(index, side): (usize, &Option<IsolatedLink>)| match &side.as_ref()?.link {
            link if !link.is_up => Some(format!("{}: the interface is down", link.name)),
            link => (index == UPLINK_SIDE && !link.has_carrier)
                .then(|| format!("{}: the interface has no carrier", link.name)),
        };
        let defects = self.defects.iter().filter_map(|defect| self.describe_defect(defect));
        let is_lost = |index| !self.sides.iter().flatten().any(|side| side.link.index == index);
        let lost_interfaces = self.record.describe_lost_interfaces(is_lost).into_iter();
        lost_interfaces.chain(defects).chain(self.sides.iter().enumerate().filter_map(describe_link)).collect()
    }
}

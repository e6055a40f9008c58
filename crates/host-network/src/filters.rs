//! The `tc` filters that disconnect a port's interfaces from the host's own network stack.
//!
//! A packet socket only copies frames. Without these filters the host would also receive, answer and route what a VM
//! sends, and could send to the VM, whatever the gate says and even while no agent runs.

use std::io;

use anyhow::Result;
use epochwall_flow_cache_program::AGENT_MARK;

use crate::netlink::{NLM_F_DUMP, find_attribute, read_string, read_u16, read_u32, send_request};
use crate::program::run_program;
use crate::{LinkState, run_blocking};

/// Classic BPF in `tc`'s notation: return TC_ACT_SHOT. Packet sockets see a frame before the ingress filter does.
const DROP_ALL_PROGRAM: &str = "1,6 0 0 2";
/// SKF_AD_OFF + SKF_AD_MARK.
const MARK_OFFSET: u32 = 0xffff_f014;

/// From the interface's point of view: a guest's frames are the ingress of its TAP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Ingress,
    Egress,
}

impl Direction {
    pub const BOTH: [Self; 2] = [Self::Ingress, Self::Egress];

    pub fn get_name(self) -> &'static str {
        if self == Self::Ingress { "ingress" } else { "egress" }
    }

    /// The egress program returns TC_ACT_OK for a frame with the agent's mark, and TC_ACT_SHOT for any other.
    fn build_program(self) -> String {
        match self {
            Self::Ingress => DROP_ALL_PROGRAM.to_owned(),
            Self::Egress => format!("4,32 0 0 {MARK_OFFSET},21 0 1 {AGENT_MARK},6 0 0 0,6 0 0 2"),
        }
    }
}

pub struct FilterEntry {
    /// It is a port's filter for its direction.
    pub is_own: bool,
}

/// Returns the filters of chain 0, in the order in which they run. It blocks.
pub fn list_filters(interface_index: u32, direction: Direction) -> io::Result<Vec<FilterEntry>> {
    const RTM_GETTFILTER: u16 = 46;
    const TCA_KIND: u16 = 1;
    const TCA_OPTIONS: u16 = 2;
    const TCA_CHAIN: u16 = 11;
    const TCA_BPF_OPS: u16 = 5;
    const TCA_BPF_FLAGS: u16 = 8;
    const ETH_P_ALL: u16 = 3;
    let parent: u32 = if direction == Direction::Ingress { 0xffff_fff2 } else { 0xffff_fff3 };
    // `struct tcmsg` has the family, the index, the handle, the parent, and the priority with the protocol.
    let request = [0, interface_index, 0, parent, 0].map(u32::to_ne_bytes).concat();
    let parse_filter = |message: &Vec<u8>| {
        let find_value = |path: &[u16]| find_attribute(message.get(20..)?, path);
        let chain = find_value(&[TCA_CHAIN]).and_then(|value| read_u32(value, 0)).unwrap_or(0);
        // A message without a handle only introduces a classifier.
        let handle = read_u32(message, 8).filter(|&handle| handle != 0 && chain == 0)?;
        let is_own = handle == 1
            && read_u32(message, 16) == Some(1 << 16 | u32::from(ETH_P_ALL.to_be()))
            && find_value(&[TCA_KIND]).is_some_and(|kind| read_string(kind) == "bpf")
            && find_value(&[TCA_OPTIONS, TCA_BPF_FLAGS]).is_some()
            && find_value(&[TCA_OPTIONS, TCA_BPF_OPS]).map(format_program) == Some(direction.build_program());
        Some(FilterEntry { is_own })
    };
    Ok(send_request(None, RTM_GETTFILTER, NLM_F_DUMP, &request)?.iter().filter_map(parse_filter).collect())
}

/// Returns an array of `struct sock_filter` in `tc`'s notation.
pub(crate) fn format_program(bytes: &[u8]) -> String {
    let format_instruction = |bytes: &[u8; 8]| {
        let (opcode, constant) = (read_u16(bytes, 0).unwrap_or(0), read_u32(bytes, 4).unwrap_or(0));
        format!(",{opcode} {} {} {constant}", bytes[2], bytes[3])
    };
    let instructions = bytes.as_chunks().0;
    format!("{}{}", instructions.len(), String::from_iter(instructions.iter().map(format_instruction)))
}

impl LinkState {
    pub async fn install_filters(&self, directions: &[Direction]) -> Result<()> {
        run_program("tc", &["qdisc", "replace", "dev", &self.name, "clsact"]).await?;
        for &direction in directions {
            self.change_filter("replace", direction, &["direct-action", "bytecode", &direction.build_program()])
                .await?;
        }
        Ok(())
    }

    /// Deletes the filters of a port in `directions`, and no filter with another program.
    pub async fn delete_filters(&self, directions: &[Direction]) -> Result<()> {
        for &direction in directions {
            if self.read_filters(direction).await?.iter().any(|filter| filter.is_own) {
                self.change_filter("delete", direction, &[]).await?;
            }
        }
        Ok(())
    }

    /// Deletes the filters of an earlier port's guest side, and its qdisc unless that also has another filter.
    pub async fn delete_guest_filters(&self) -> Result<()> {
        let mut filters = self.read_filters(Direction::Ingress).await?;
        filters.extend(self.read_filters(Direction::Egress).await?);
        if filters.is_empty() || !filters.iter().all(|filter| filter.is_own) {
            return self.delete_filters(&Direction::BOTH).await;
        }
        run_program("tc", &["qdisc", "delete", "dev", &self.name, "clsact"]).await.map(drop)
    }

    async fn read_filters(&self, direction: Direction) -> io::Result<Vec<FilterEntry>> {
        let index = self.index;
        run_blocking(move || list_filters(index, direction)).await
    }

    async fn change_filter(&self, operation: &str, direction: Direction, options: &[&str]) -> Result<()> {
        let location =
            ["filter", operation, "dev", &self.name, direction.get_name(), "pref", "1", "handle", "1", "bpf"];
        run_program("tc", &[&location, options].concat()).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use tokio::process::Command;

    use super::*;

    /// Runs itself again in a network namespace of its own.
    #[tokio::test]
    async fn an_uplink_loses_the_filters_of_a_guest_side_and_keeps_any_other() {
        const NAMESPACE_VARIABLE: &str = "EPOCHWALL_TEST_IN_NAMESPACE";
        let run_command = async |line: &str| run_program("sh", &["-c", line]).await.map(String::from_utf8);
        if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
            if run_command("unshare -rn sh -c 'ip tuntap add a mode tap && tc qdisc add dev a clsact'").await.is_err() {
                return eprintln!("skipped: this user cannot create a TAP with filters in a network namespace");
            }
            let mut command = Command::new("unshare");
            command.arg("-rn").arg(std::env::current_exe().unwrap()).arg("an_uplink_loses_the_filters");
            return assert!(command.env(NAMESPACE_VARIABLE, "1").status().await.unwrap().success());
        }
        run_command("ip tuntap add tap0 mode tap && ip link add veth0 type veth peer name veth1")
            .await
            .unwrap()
            .unwrap();
        for (name, is_guest_side, expected) in
            [("tap0", true, [0, 0]), ("veth0", true, [1, 0]), ("veth1", false, [1, 1])]
        {
            let link = LinkState::read_by_name(name).unwrap().unwrap();
            link.install_filters(&Direction::BOTH).await.unwrap();
            if !is_guest_side {
                let options = ["direct-action", "bytecode", "1,6 0 0 0"];
                link.change_filter("replace", Direction::Egress, &options).await.unwrap();
            }
            link.delete_filters(if link.is_tap() { &Direction::BOTH } else { &[Direction::Egress] }).await.unwrap();
            for (direction, expected_count) in ["ingress", "egress"].into_iter().zip(expected) {
                let filters = run_command(&format!("tc filter show dev {name} {direction}")).await.unwrap().unwrap();
                assert_eq!(filters.matches("bytecode").count(), expected_count, "{name} {direction}");
            }
        }
    }
}

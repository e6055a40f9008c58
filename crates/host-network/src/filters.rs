//! Disconnects a port's interfaces from the host's own network stack.
//!
//! A packet socket only copies frames. Without these filters the host would also receive, answer and route what a VM
//! sends, and could send to the VM, whatever the gate says and even while no agent runs.

use std::process::Stdio;

use anyhow::{Result, ensure};
use epochwall_flow_cache_program::AGENT_MARK;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::Interface;
use crate::program::{run_program, show_filters};

/// Classic BPF in `tc`'s notation: return TC_ACT_SHOT. Packet sockets see a frame before the ingress filter does.
const DROP_ALL_PROGRAM: &str = "1,6 0 0 2";
/// SKF_AD_OFF + SKF_AD_MARK.
const MARK_OFFSET: u32 = 0xffff_f014;

impl Interface {
    pub fn list_guest_filter_commands(&self) -> Vec<FilterCommand> {
        [self.list_ingress_commands(), vec![self.build_filter_command("egress", &build_mark_program())]].concat()
    }

    pub fn list_uplink_filter_commands(&self) -> Vec<FilterCommand> {
        if self.is_tap() { Vec::new() } else { self.list_ingress_commands() }
    }

    /// Deletes the filters of an earlier port that would drop an uplink's frames, and no filter with another program.
    ///
    /// An uplink's frames cannot have [`AGENT_MARK`] instead: they would keep it on their way through the host.
    pub async fn delete_stale_filters(&self) -> Result<()> {
        let ingress_filter = self.is_tap().then(|| ("ingress", DROP_ALL_PROGRAM.to_owned()));
        for (direction, program) in ingress_filter.into_iter().chain([("egress", build_mark_program())]) {
            if self.has_filter(direction, &program).await? {
                let location = ["dev", &self.ifname, direction, "pref", "1", "handle", "1"];
                run_program("tc", &[&["filter", "delete"], &location[..], &["bpf"]].concat()).await?;
            }
        }
        Ok(())
    }

    /// Returns a warning if the interface is up, and no earlier port has disconnected it from the host's stack.
    pub async fn describe_exposure(&self) -> Result<Option<String>> {
        let name = &self.ifname;
        Ok((self.is_up() && !self.has_filter("ingress", DROP_ALL_PROGRAM).await?).then(|| {
            format!(
                "{name} was up without a filter, so a guest on it could reach the host; `port plug` creates a TAP with its filter"
            )
        }))
    }

    /// Deletes the qdisc of an earlier port's guest side, unless it also has another filter.
    pub async fn delete_guest_filters(&self) -> Result<()> {
        for (direction, program) in [("ingress", DROP_ALL_PROGRAM), ("egress", &build_mark_program())] {
            let listing = show_filters(&["dev", &self.ifname, direction]).await?;
            let filters =
                Vec::from_iter(listing.lines().filter(|line| line.contains(" handle ") || line.contains(" fh ")));
            if !filters.iter().all(|line| is_own_filter(line, program)) || direction == "ingress" && filters.is_empty()
            {
                return Ok(());
            }
        }
        run_program("tc", &["qdisc", "delete", "dev", &self.ifname, "clsact"]).await.map(drop)
    }

    async fn has_filter(&self, direction: &str, program: &str) -> Result<bool> {
        let listing = show_filters(&["dev", &self.ifname, direction, "pref", "1"]).await?;
        Ok(listing.lines().any(|line| is_own_filter(line, program)))
    }

    fn list_ingress_commands(&self) -> Vec<FilterCommand> {
        let qdisc_command = ["qdisc", "replace", "dev", &self.ifname, "clsact"].map(str::to_owned).into();
        vec![qdisc_command, self.build_filter_command("ingress", DROP_ALL_PROGRAM)]
    }

    fn build_filter_command(&self, direction: &str, program: &str) -> FilterCommand {
        let location = ["filter", "replace", "dev", &self.ifname, direction, "pref", "1", "handle", "1"];
        location.into_iter().chain(["bpf", "direct-action", "bytecode", program]).map(str::to_owned).collect()
    }
}

fn is_own_filter(line: &str, program: &str) -> bool {
    line.contains(" handle 0x1 ") && line.contains(&format!("'{program}'"))
}

/// The program returns TC_ACT_OK for a frame with the agent's mark, and TC_ACT_SHOT for any other.
fn build_mark_program() -> String {
    format!("4,32 0 0 {MARK_OFFSET},21 0 1 {AGENT_MARK},6 0 0 0,6 0 0 2")
}

/// The arguments of one run of `tc`.
pub type FilterCommand = Vec<String>;

pub async fn run_filter_command(command: &FilterCommand) -> Result<()> {
    run_program("tc", &Vec::from_iter(command.iter().map(String::as_str))).await.map(drop)
}

/// Runs `commands` in one process, which stops at the first that fails. A process for each takes 5 to 10 ms.
pub async fn run_filter_batch(commands: &[FilterCommand]) -> Result<()> {
    let is_quotable = |argument: &String| !argument.contains(['"', '#', '\\']);
    ensure!(commands.iter().flatten().all(is_quotable), "an interface's name cannot be quoted in a batch");
    let script: String = commands.iter().map(|command| format!("\"{}\"\n", command.join("\" \""))).collect();
    let mut child = Command::new("tc").args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    child.stdin.take().expect("the input is piped").write_all(script.as_bytes()).await?;
    let status = child.wait().await?;
    ensure!(status.success(), "`tc -batch` ended with {status}");
    Ok(())
}

#[cfg(test)]
mod tests {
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
            let interface = Interface::inspect(name, &[]).await.unwrap();
            run_filter_batch(&interface.list_guest_filter_commands()).await.unwrap();
            if !is_guest_side {
                run_filter_command(&interface.build_filter_command("egress", "1,6 0 0 0")).await.unwrap();
            }
            interface.delete_stale_filters().await.unwrap();
            for (direction, expected_count) in ["ingress", "egress"].into_iter().zip(expected) {
                let filters = run_command(&format!("tc filter show dev {name} {direction}")).await.unwrap().unwrap();
                assert_eq!(filters.matches("bytecode").count(), expected_count, "{name} {direction}");
            }
        }
    }
}

//! The records that Open vSwitch has of a TAP and of an uplink's peer.

use anyhow::{Result, ensure};

use crate::PlugSpec;
use crate::names::ALIAS_PREFIX;
use crate::program::run_program;

/// `ovs-vsctl` otherwise waits forever for a switch that does not run.
const TIMEOUT_OPTION: &str = "--timeout=30";
/// The columns that decide which frames a member gets and may send, at which rate, and who manages it.
const COPIED_COLUMNS: [(&str, &[&str]); 2] = [
    ("Port", &["tag", "trunks", "cvlans", "vlan_mode", "protected", "qos", "other_config", "external_ids"]),
    ("Interface", &["ingress_policing_rate", "ingress_policing_burst", "other_config", "external_ids"]),
];
/// Lists the options of `port plug` that have set a value of the record.
const OPTIONS_KEY: &str = "external_ids:epochwall-options";
const DIRECTORY_VARIABLE: &str = "OVS_RUNDIR";

/// The database of one switch.
#[derive(Clone, Default)]
pub(crate) struct Switch {
    /// Of its socket. `None` is that of this process's `ovs-vsctl`.
    directory: Option<String>,
}

impl Switch {
    /// Returns the alias for a peer, with which a process with another environment finds the same switch.
    pub fn format_alias() -> Option<String> {
        std::env::var(DIRECTORY_VARIABLE)
            .ok()
            .map(|directory| format!("{ALIAS_PREFIX}{DIRECTORY_VARIABLE}={directory}"))
    }

    pub fn parse_alias(alias: &str) -> Self {
        let directory = alias.strip_prefix(&format!("{ALIAS_PREFIX}{DIRECTORY_VARIABLE}="));
        Self { directory: directory.map(str::to_owned) }
    }

    pub async fn run_vsctl(&self, arguments: &[&str]) -> Result<String> {
        let database_option = self.directory.as_ref().map(|directory| format!("--db=unix:{directory}/db.sock"));
        let options = Vec::from_iter(database_option.as_deref().into_iter().chain([TIMEOUT_OPTION]));
        let output = run_program("ovs-vsctl", &[&options, arguments].concat()).await?;
        Ok(String::from_utf8_lossy(&output).trim().to_owned())
    }

    pub async fn find_bridge(&self, interface: &str) -> Result<Option<String>> {
        let query = ["--bare", "--columns=name", "find", "Interface", &format!("name={}", quote_value(interface))];
        match self.run_vsctl(&query).await?.is_empty() {
            true => Ok(None),
            false => self.run_vsctl(&["iface-to-br", interface]).await.map(Some),
        }
    }

    /// Succeeds if the switch has no port `name`.
    pub async fn delete_port(&self, name: &str) -> Result<()> {
        self.run_vsctl(&["--if-exists", "del-port", name]).await.map(drop)
    }

    async fn read_string(&self, table: &str, record: &str, key: &str) -> Result<String> {
        let value = self.run_vsctl(&["--if-exists", "get", table, record, key]).await?;
        Ok(serde_json::from_str(&value).unwrap_or(value))
    }

    /// The uplink replaces the member `spec.tap`, and must not move the guest to another network.
    pub async fn require_same_network(&self, spec: &PlugSpec) -> Result<()> {
        let tap = &spec.tap;
        let iface_id = self.read_string("Interface", tap, "external_ids:iface-id").await?;
        let expected_id = spec.iface_id.as_deref().unwrap_or_default();
        ensure!(iface_id == expected_id, "{tap} has the iface-id {iface_id:?}, and --iface-id is {expected_id:?}");
        let tag = self.run_vsctl(&["get", "Port", tap, "tag"]).await?;
        let expected_tag = spec.vlan.map_or_else(|| "[]".to_owned(), |vlan| vlan.to_string());
        ensure!(tag == expected_tag, "{tap} has the VLAN tag {tag}, and --vlan is {expected_tag}");
        Ok(())
    }

    /// A value of an earlier `port plug` may be for an earlier VM with the same id, so it is not kept implicitly.
    pub async fn require_earlier_options(&self, spec: &PlugSpec, peer: &str) -> Result<()> {
        for option in self.read_string("Port", peer, OPTIONS_KEY).await?.split_whitespace() {
            ensure!(
                list_options(spec).contains(&option),
                "the NIC was plugged with {option}; repeat that option, or run `port unplug` first"
            );
        }
        Ok(())
    }

    /// Adds `peer` to the bridge. In the same transaction it replaces `member`, whose settings it gets.
    ///
    /// A value that `port plug` has not set is kept, because another program may have set it.
    pub async fn add_peer(&self, spec: &PlugSpec, peer: &str, member: Option<&str>) -> Result<()> {
        let mut command = Vec::from_iter(["--may-exist", "add-port", &spec.bridge, peer].map(str::to_owned));
        let mut add_setting =
            |table: &str, setting: String| command.extend(["--", "set", table, peer, &setting].map(str::to_owned));
        for (member, (table, columns)) in
            member.into_iter().flat_map(|member| COPIED_COLUMNS.map(|item| (member, item)))
        {
            let values = self.run_vsctl(&[&["get", table, member], columns].concat()).await?;
            ensure!(values.lines().count() == columns.len(), "cannot read the settings of {member}: {values}");
            columns
                .iter()
                .zip(values.lines())
                .for_each(|(column, value)| add_setting(table, format!("{column}={value}")));
        }
        spec.vlan.iter().for_each(|vlan| add_setting("Port", format!("tag={vlan}")));
        spec.iface_id
            .iter()
            .for_each(|id| add_setting("Interface", format!("external_ids:iface-id={}", quote_value(id))));
        add_setting("Port", format!("{OPTIONS_KEY}={}", quote_value(&list_options(spec).join(" "))));
        // The switch's start script deletes such a record after a reboot.
        add_setting("Port", "other_config:transient=true".to_owned());
        command
            .extend(member.into_iter().flat_map(|member| ["--", "--if-exists", "del-port", member].map(str::to_owned)));
        self.run_vsctl(&Vec::from_iter(command.iter().map(String::as_str))).await?;
        // The command succeeds even if the switch cannot open the interface.
        let error = self.run_vsctl(&["get", "Interface", peer, "error"]).await?;
        ensure!(error == "[]", "Open vSwitch cannot use {peer}: {error}");
        Ok(())
    }
}

fn list_options(spec: &PlugSpec) -> Vec<&'static str> {
    spec.vlan.map(|_| "--vlan").into_iter().chain(spec.iface_id.as_ref().map(|_| "--iface-id")).collect()
}

/// `ovs-vsctl` reads a string in JSON's notation.
fn quote_value(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

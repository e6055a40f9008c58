//! Answers the queries for a VM's connections and rule hits. Only an open gate with a lease has an answer.

use epochwall_client::types::{
    Connection, ConnectionPage, ConnectionState, ConnectionVerdict, RuleHitCount, RuleHitPage,
};
use epochwall_clock::read_lease_clock;
use epochwall_datapath::{CopyRange, Gate, JudgedConnection, OpenGates, TableCopy};
use epochwall_flow_log::FlowVerdict;
use epochwall_policy::{Id, RuleSet};
use epochwall_protocol::content::get_policy_owner;
use epochwall_protocol::messages::{ConnectionCursor, GateSelector, StaleCursor};

use crate::rule_names::RuleIds;
use crate::{AgentCore, AgentNode};

/// An open gate, and the newest rules of its policies.
pub(crate) struct SelectedGate {
    pub gate: Gate,
    pub policies: Vec<(Id, RuleSet)>,
    pub is_for_tenant: bool,
    pub awaits_table: bool,
}

impl AgentNode {
    pub(crate) fn select_gate(&self, core: &AgentCore, selector: &GateSelector) -> Option<SelectedGate> {
        let gate = self.datapath.get_open_gate(selector.vm.as_str())?;
        if (gate.epoch, &gate.tenant) != (selector.epoch.0, &selector.tenant) || gate.version < selector.min_version.0 {
            return None;
        }
        let mut policy_ids = Vec::from_iter(gate.policies.iter().map(|(id, _)| id));
        policy_ids.retain(|id| !selector.is_for_tenant || get_policy_owner(id) == Some(gate.tenant.as_str()));
        policy_ids.sort_unstable();
        policy_ids.dedup();
        let policies = policy_ids.into_iter().filter_map(|id| Some((id.clone(), core.agent.get_policy_rules(id)?)));
        let awaits_table = core.agent.awaits_table_of_cold_move(&selector.vm, read_lease_clock());
        Some(SelectedGate { policies: policies.collect(), gate, is_for_tenant: selector.is_for_tenant, awaits_table })
    }

    pub(crate) fn list_connections(
        &self,
        SelectedGate { gate, policies, is_for_tenant, awaits_table }: SelectedGate,
        cursor: Option<ConnectionCursor>,
        entry_limit: usize,
    ) -> Option<Result<ConnectionPage, StaleCursor>> {
        let table_id = gate.connections.get_id();
        if cursor.is_some_and(|cursor| cursor.table_id != table_id) {
            return Some(Err(StaleCursor));
        }
        let first_index = cursor.map_or(0, |cursor| cursor.index);
        let range = CopyRange { first_index, entry_limit, has_former_tenants: !is_for_tenant };
        let copy = TableCopy::new(&self.datapath, &gate, range)?;
        Some(Ok(ConnectionPage {
            items: describe_connections(&copy.list_connections(), &policies),
            next: copy.next_index.map(|index| ConnectionCursor { table_id, index }.to_string()),
            host: self.endpoint.get_identity().id,
            epoch: gate.epoch,
            version: copy.get_gate().version,
            is_complete: copy.find_incomplete_reason().is_none() && !awaits_table,
        }))
    }

    /// `after` is a policy and one of its rules.
    pub(crate) fn list_rule_hits(
        &self,
        SelectedGate { gate, policies, .. }: SelectedGate,
        after: Option<(Id, Id)>,
        limit: usize,
        since_unix_time_ms: u64,
    ) -> Option<RuleHitPage> {
        let list_hits = |(policy, rules): (Id, RuleSet)| {
            let hits = gate.connections.get_rule_hits(&policy, &rules).into_iter();
            hits.map(move |(rule, hits)| RuleHitCount { policy: policy.clone(), rule, hits })
        };
        let after = after.as_ref().map(|(policy, rule)| (policy, rule));
        let policies = policies.into_iter().filter(|(policy, _)| after.is_none_or(|(first, _)| policy >= first));
        let items = policies.flat_map(list_hits).filter(|item| Some((&item.policy, &item.rule)) > after);
        let mut items = Vec::from_iter(items.take(limit + 1));
        let has_more = items.len() > limit;
        items.truncate(limit);
        Some(RuleHitPage {
            next: items.last().filter(|_| has_more).map(|last| format!("{}/{}", last.policy, last.rule)),
            items,
            host: self.endpoint.get_identity().id,
            epoch: gate.epoch,
            // The counts are another tenant's if the VM has changed its tenant meanwhile.
            version: self.datapath.get_continued_gate(&gate)?.version,
            since_unix_time_ms: since_unix_time_ms.max(gate.connections.get_hit_restart_unix_time_ms()),
        })
    }
}

/// Names only the rules of `policies`.
pub(crate) fn describe_connections(connections: &[JudgedConnection], policies: &[(Id, RuleSet)]) -> Vec<Connection> {
    let keys = connections.iter().flat_map(|connection| &connection.rule);
    let rule_ids = RuleIds::find(keys.map(|(policy, fingerprint)| (policy, *fingerprint)), policies);
    let describe_connection =
        |JudgedConnection { nic, direction, header, state, idle_time_ms, verdict, rule }: &_| Connection {
            nic: nic.clone(),
            direction: *direction,
            protocol: header.protocol,
            source: header.source,
            source_port: header.source_port,
            destination: header.destination,
            destination_port: header.destination_port,
            state: match state {
                epochwall_datapath::ConnectionState::Opening => ConnectionState::Opening,
                epochwall_datapath::ConnectionState::Established => ConnectionState::Established,
                epochwall_datapath::ConnectionState::HalfClosed => ConnectionState::HalfClosed,
            },
            idle_time_ms: *idle_time_ms,
            verdict: match verdict {
                FlowVerdict::Allow => ConnectionVerdict::Allow,
                FlowVerdict::Drop => ConnectionVerdict::Drop,
                FlowVerdict::WouldDrop => ConnectionVerdict::WouldDrop,
            },
            policy: rule.as_ref().map(|(policy, _)| policy.clone()),
            rule: rule.as_ref().and_then(|(policy, fingerprint)| rule_ids.get_id(policy, *fingerprint)),
        };
    connections.iter().map(describe_connection).collect()
}

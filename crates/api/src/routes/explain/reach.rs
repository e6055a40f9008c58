//! Explains the packets of a new connection between two VMs, at both ports.

use std::net::IpAddr;

use axum::Extension;
use axum::response::Response;
use epochwall_client::types::{PacketQuery, PortState, ReachQuery, ReachStep, ReachVerdict, Reachability, Verdict};
use epochwall_policy::ipnet::IpNet;
use epochwall_policy::{Action, Direction, Id, NicIdentity, PacketHeader, protocol};
use epochwall_state::{State, Tables, Vm};
use futures_util::future::join_all;
use imbl::OrdSet;
use tokio::time::Instant;

use super::matches::Matcher;
use super::{HOST_QUERY_TIMEOUT, apply_port_state, build_header, explain_untracked_packet, query_port_state};
use crate::access::Caller;
use crate::call::{CallExtension, encode_json};
use crate::error::{ApiError, Result};
use crate::parameters::{PathId, parse_query};
use crate::routes::ports::PortQuery;

/// The ICMP types of an echo request and its reply, for IPv4 and for IPv6.
const ECHO_TYPES: [[u8; 2]; 2] = [[8, 0], [128, 129]];

/// Returns whether this VM can open a connection to another, and otherwise the first obstacle.
#[utoipa::path(get, path = "/v1/vms/{id}/reach", tag = "vms", params(PathId, ReachQuery),
    responses((status = 200, description = "The verdict.", body = Reachability)))]
pub async fn check_reachability(Extension(call): CallExtension, PathId(id): PathId) -> Result<Response> {
    call.caller.require_operator_or_tenant()?;
    let query: ReachQuery = parse_query(call.get_query())?;
    if id == query.destination_vm {
        return Err(ApiError::invalid(format!(
            "destination_vm is the source {id}; a guest's packets to itself meet no port"
        )));
    }
    let read_tables = |state: &State| {
        let list_tenant_vms = |id| call.caller.find_vm(state, id).map(|vm| state.get_tenant_vms(&vm.spec.tenant));
        Ok((Tables::clone(state), [list_tenant_vms(&id)?, list_tenant_vms(&query.destination_vm)?]))
    };
    let ((tables, tenant_vms), caller) = (call.read_state(read_tables).await?, call.caller.clone());
    let explain_packets = move || {
        let source = End::find("source", &tables, &caller, &id, query.source_nic.as_ref(), query.source_address)?;
        let (vm, nic) = (&query.destination_vm, query.destination_nic.as_ref());
        let ends = [source, End::find("destination", &tables, &caller, vm, nic, query.destination_address)?];
        let headers = build_headers(&query, select_addresses(&ends)?)?;
        let steps = list_steps([0, 1].map(|index| (&ends[index], &tenant_vms[index])), &tables, &caller, headers);
        let create_query = |end: &End| PortQuery::new(&tables, end.id, end.vm);
        Ok((headers[0], steps, ends.each_ref().map(create_query)))
    };
    let (header, mut steps, port_queries) = call.run_blocking(explain_packets).await?;
    let (call, deadline) = (&call, call.deadline.min(Instant::now() + HOST_QUERY_TIMEOUT));
    // The first two steps are the source's and the destination's.
    let check_port = async |(step, query): (&mut ReachStep, Option<PortQuery>)| match query {
        _ if step.explanation.verdict == Verdict::Drop => {}
        Some(mut query) => apply_port_state(
            &mut step.explanation,
            query_port_state(call, &mut query, step.nic.clone(), deadline).await,
        ),
        None => {
            apply_port_state(&mut step.explanation, Some(PortState::GateClosed));
            step.explanation.reason = "the VM is not placed".to_owned();
        }
    };
    join_all(steps.iter_mut().zip(port_queries).map(check_port)).await;
    let (verdict, obstacle) =
        find_blocking_reason(&steps).map_or((ReachVerdict::Reachable, None), |(verdict, text)| (verdict, Some(text)));
    let (source_address, destination_address) = (header.source, header.destination);
    Ok(encode_json(&Reachability { verdict, obstacle, source_address, destination_address, steps }))
}

fn find_blocking_reason(steps: &[ReachStep]) -> Option<(ReachVerdict, String)> {
    if let Some(ReachStep { vm, direction, is_reply, explanation, .. }) =
        steps.iter().find(|step| step.explanation.verdict == Verdict::Drop)
    {
        let packet = if *is_reply { "reply" } else { "first packet" };
        let rule = explanation.rule.as_ref().filter(|rule| rule.action == Action::Deny);
        let rule = rule.map(|rule| format!(" by rule {}", rule.id)).unwrap_or_default();
        return Some((
            ReachVerdict::Blocked,
            format!("VM {vm} drops the {packet} at {direction}: {}{rule}", explanation.reason),
        ));
    }
    let ReachStep { vm, .. } = steps.iter().find(|step| !step.is_reply && step.explanation.port_state.is_none())?;
    Some((
        ReachVerdict::Unknown,
        format!("the rules permit it, but the host of VM {vm} has not said whether its port works"),
    ))
}

/// One side of the connection.
struct End<'a> {
    id: &'a Id,
    vm: &'a Vm,
    nic: Option<&'a Id>,
    identity: &'a NicIdentity,
    address: Option<IpAddr>,
}

impl<'a> End<'a> {
    /// `side` starts the names of the parameters `nic` and `address`.
    fn find(
        side: &str,
        tables: &'a Tables,
        caller: &Caller,
        id: &'a Id,
        nic: Option<&'a Id>,
        address: Option<IpAddr>,
    ) -> Result<Self> {
        let vm = caller.find_vm(tables, id)?;
        let has_address =
            |nic: &NicIdentity| nic.addresses.iter().any(|prefix| address.is_some_and(|own| prefix.contains(&own)));
        let mut additional_nics =
            vm.spec.identity.additional_nics.iter().filter(|_| !has_address(&vm.spec.identity.primary_nic));
        let nic = nic.or_else(|| additional_nics.find(|(_, nic)| has_address(nic)).map(|(id, _)| id));
        let identity = vm.spec.identity.find_nic(nic.map(Id::as_str));
        let identity = identity
            .ok_or_else(|| ApiError::invalid(format!("`{side}_nic` is not one of the additional_nics of VM {id}")))?;
        Ok(Self { id, vm, nic, identity, address })
    }

    /// Nothing says which addresses of a wider prefix the guest uses.
    fn list_addresses(&self) -> Vec<IpAddr> {
        let single_addresses =
            self.identity.addresses.iter().filter(|prefix| prefix.prefix_len() == prefix.max_prefix_len());
        self.address.map_or_else(|| single_addresses.map(IpNet::addr).collect(), |address| vec![address])
    }
}

fn select_addresses([source, destination]: &[End; 2]) -> Result<[IpAddr; 2]> {
    let destinations = destination.list_addresses();
    let find_pair =
        |source: IpAddr| Some([source, *destinations.iter().find(|other| other.is_ipv6() == source.is_ipv6())?]);
    source.list_addresses().into_iter().find_map(find_pair).ok_or_else(|| {
        ApiError::invalid(format!(
            "the NICs of VMs {} and {} have no single addresses of one family; give source_address and destination_address",
            source.id, destination.id
        ))
    })
}

/// Returns the first packet and its reply.
fn build_headers(query: &ReachQuery, [source, destination]: [IpAddr; 2]) -> Result<[PacketHeader; 2]> {
    let name = query.protocol.as_deref().unwrap_or("tcp");
    let number = protocol::get_number(&name.to_ascii_lowercase()).or_else(|| name.parse().ok());
    let echo_types = number.is_some_and(protocol::is_icmp).then_some(ECHO_TYPES[usize::from(source.is_ipv6())]);
    if number.is_some_and(|number| protocol::has_ports(number) != query.port.is_some()) {
        let problem = if query.port.is_some() { "has no" } else { "needs" };
        return Err(ApiError::invalid(format!("protocol {name} {problem} port")));
    }
    let icmp_name = if source.is_ipv6() { "icmpv6" } else { "icmp" };
    let first = build_header(&PacketQuery {
        direction: Direction::Egress,
        protocol: echo_types.map_or(name, |_| icmp_name).to_owned(),
        source,
        destination,
        source_port: None,
        destination_port: query.port,
        icmp_type: echo_types.map(|[request, _]| request),
        icmp_code: None,
        nic: None,
    })?;
    let [source_port, destination_port] =
        echo_types.map_or([first.destination_port, first.source_port], |[_, reply]| [reply.into(), 0]);
    Ok([first, PacketHeader { source: destination, destination: source, source_port, destination_port, ..first }])
}

/// Each end comes with the VMs of its tenant.
fn list_steps(
    ends: [(&End, &OrdSet<Id>); 2],
    tables: &Tables,
    caller: &Caller,
    headers: [PacketHeader; 2],
) -> Vec<ReachStep> {
    let (mut steps, mut replies) = (Vec::new(), Vec::new());
    let directions = [[Direction::Egress, Direction::Ingress], [Direction::Ingress, Direction::Egress]];
    for ((end, tenant_vms), directions) in ends.into_iter().zip(directions) {
        let matcher = Matcher { tables, vm_id: end.id, vm: end.vm, nic: end.identity, tenant_vms, caller };
        let explain_step = |is_reply: bool| {
            let (direction, header) = (directions[usize::from(is_reply)], &headers[usize::from(is_reply)]);
            let (explanation, _) = explain_untracked_packet(&matcher, direction, header);
            ReachStep { vm: end.id.clone(), nic: end.nic.cloned(), direction, is_reply, explanation }
        };
        steps.push(explain_step(false));
        if matcher.get_action(&matcher.find_match(directions[0], &headers[0])) == Some(Action::AllowStateless) {
            replies.push(explain_step(true));
        }
    }
    steps.extend(replies.into_iter().rev());
    steps
}

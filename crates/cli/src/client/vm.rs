//! `epochwall vm`.

use std::net::IpAddr;

use anyhow::Result;
use clap::{Args, Subcommand};
use epochwall_client::types::{
    Change, Explanation, MatchedMember, MigrationState, Nic, PacketQuery, Placement, Problem, Verdict, Vm, VmFilter,
    VmMode,
};
use epochwall_client::{ClientError, WriteOptions};
use epochwall_policy::{Direction, Id};

use super::exit_code::UnconfirmedChange;
use super::migrate::MigrateArgs;
use super::output::{format_fields, format_list, format_optional};
use super::progress::{WaitArgs, describe_partial_failure, describe_skipped_writes, format_change};
use super::rules::format_rule;
use super::source_revision::{ResourceWriteArgs, SourceArgs};
use super::vm_ports::{VmWithPorts, format_ports};
use super::vm_spec::SpecArgs;
use super::{Context, PageArgs};

#[derive(Subcommand)]
pub enum VmCommand {
    /// Create a VM, and place it if --host is given
    Create {
        vm: Id,
        #[arg(long)]
        tenant: Id,
        #[arg(long)]
        host: Option<Id>,
        #[command(flatten)]
        fields: SpecArgs,
        #[command(flatten)]
        source: SourceArgs,
    },
    /// Change the given fields of a VM, and wait until its host enforces them
    Update {
        vm: Id,
        #[command(flatten)]
        fields: SpecArgs,
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Show a VM
    Get { vm: Id },
    /// List VMs
    List {
        #[arg(long)]
        tenant: Option<Id>,
        #[arg(long)]
        host: Option<Id>,
        /// Only the VMs that this policy is attached to
        #[arg(long)]
        policy: Option<Id>,
        /// Only the VMs of which some NIC's addresses contain this IP address
        #[arg(long)]
        address: Option<std::net::IpAddr>,
        /// Only the VMs with an undecided migration
        #[arg(long)]
        migrating: bool,
        /// Also ask each listed VM's host whether its ports pass frames
        #[arg(long)]
        ports: bool,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Place a VM for the first time, move it cold, or recover it from a dead host
    Place {
        vm: Id,
        #[arg(long)]
        host: Id,
        /// The VM's latest epoch, from `vm get`; required unless this is the first placement
        #[arg(long, value_name = "EPOCH")]
        expected_epoch: Option<u64>,
    },
    /// Leave a VM without a host, and wait until no host forwards for it
    Unplace {
        vm: Id,
        /// Change nothing unless this is the VM's latest epoch [default: the present one]
        #[arg(long, value_name = "EPOCH")]
        expected_epoch: Option<u64>,
        #[command(flatten)]
        wait: WaitArgs,
    },
    /// Live-migrate a VM, in one step or in two
    Migrate(MigrateArgs),
    /// Delete a VM, and wait until no host forwards for it
    Delete {
        vm: Id,
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Show what the VM's port does with the first packet of a connection, and why
    #[command(after_help = "Example:\n  epochwall vm explain web-1 --source 203.0.113.9 --destination 10.0.0.5 \
        --destination-port 22")]
    Explain(ExplainArgs),
    /// Check whether one VM can open a connection to another, and name the first obstacle
    #[command(after_help = "Example:\n  epochwall vm reach web-1 db-1 --port 5432")]
    Reach(super::reach::ReachArgs),
    /// Show a VM's packet counters, and why its recent packets were dropped
    Drops { vm: Id },
    /// Show whether the port of each of a VM's NICs passes frames, and why not
    Ports { vm: Id },
    /// List a VM's tracked connections, each with the rule that decides it
    Connections {
        vm: Id,
        #[command(flatten)]
        page: PageArgs,
    },
    /// Show how often each rule has decided for a VM on its present host
    RuleHits {
        vm: Id,
        #[command(flatten)]
        page: PageArgs,
    },
}

#[derive(Args)]
pub struct WriteArgs {
    /// Change nothing unless the VM still has this spec version, from `vm get`
    #[arg(long, value_name = "VERSION")]
    if_spec_version: Option<u64>,
    #[command(flatten)]
    write: ResourceWriteArgs,
}

impl WriteArgs {
    async fn submit(
        &self,
        context: &Context,
        write: impl AsyncFn(&WriteOptions) -> Result<Change, ClientError>,
    ) -> Result<Change> {
        let add_condition =
            |options: &WriteOptions| WriteOptions { if_spec_version: self.if_spec_version, ..options.clone() };
        self.write.submit(context, async |options| write(&add_condition(options)).await).await
    }
}

#[derive(Args)]
pub struct ExplainArgs {
    vm: Id,
    /// ingress (to the VM) or egress
    #[arg(long, default_value = "ingress", value_parser = parse_direction)]
    direction: Direction,
    /// tcp, udp, sctp, icmp, icmpv6 or 0-255
    #[arg(long, default_value = "tcp")]
    protocol: String,
    #[arg(long, value_name = "ADDRESS")]
    source: IpAddr,
    #[arg(long, value_name = "ADDRESS")]
    destination: IpAddr,
    /// Defaults to 49152, an ephemeral port
    #[arg(long, value_name = "PORT")]
    source_port: Option<u16>,
    #[arg(long, value_name = "PORT")]
    destination_port: Option<u16>,
    #[arg(long, value_name = "TYPE")]
    icmp_type: Option<u8>,
    #[arg(long, value_name = "CODE")]
    icmp_code: Option<u8>,
    /// One of the VM's additional NICs [default: the primary NIC]
    #[arg(long, value_name = "ID")]
    nic: Option<Id>,
}

pub(super) fn parse_direction(text: &str) -> Result<Direction, &'static str> {
    Direction::ALL.into_iter().find(|direction| direction.as_str() == text).ok_or("use ingress or egress")
}

impl VmCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.client;
        match self {
            Self::Create { vm, tenant, host, fields, source } => {
                if let Some(host) = &host {
                    check_host(context, host).await?;
                }
                let spec = fields.build_spec(tenant)?;
                let options = WriteOptions { if_match: Some(0), ..Default::default() };
                let result = client.put_vm(&vm, &spec, &source.extend_options(context, &options).await?).await;
                let change = result.map_err(|error| {
                    // The API hides from a tenant whether a VM that is not its own exists.
                    let hint = match error.get_status() {
                        Some(404) => "only an operator token or an orchestrator token can create a VM".to_owned(),
                        Some(412) => format!("VM {vm} already exists; `vm update` changes it"),
                        _ => return anyhow::Error::from(error),
                    };
                    anyhow::Error::from(error).context(hint)
                });
                let remedy = || format!("VM {vm} was not placed; once its creation is confirmed, `vm place` places it");
                let change = change
                    .map_err(|error| if host.is_some() { describe_skipped_writes(error, remedy) } else { error })?;
                match host {
                    Some(host) => {
                        let result = place_vm(context, &vm, Placement { host, expected_epoch: None }).await;
                        let progress = format!("VM {vm} was created; `vm place` places it, and `vm delete` removes it");
                        result.map_err(|error| describe_partial_failure(error, progress))
                    }
                    None => context.print(&change, |_| format!("{vm}: created")),
                }
            }
            Self::Update { vm, fields, write } => {
                let change = update_vm(context, &vm, fields, &write).await?;
                context.print(&change, |change| format!("{vm}: {}", format_change(change)))
            }
            Self::Get { vm } if context.is_json => context.print(&client.get_vm(&vm).await?, |_| String::new()),
            Self::Get { vm } => {
                context.print(&VmWithPorts::fetch_within_timeout(context, client.get_vm(&vm).await?).await, format_vm)
            }
            Self::Ports { vm } => context.print(&client.get_vm_ports(&vm).await?, format_ports),
            Self::List { tenant, host, policy, address, migrating, ports, page } => {
                let filter = VmFilter {
                    tenant,
                    host,
                    policy,
                    address,
                    migrating: migrating.then_some(true),
                    departing_from: None,
                };
                let page = page.fetch(async |query| client.list_vms(&filter, query).await).await?;
                if !ports {
                    let header = ["ID", "TENANT", "HOST", "EPOCH", "VERSION", "MIGRATION", "POLICIES"];
                    return context.print_page(&page, header, format_row);
                }
                let header = ["ID", "TENANT", "HOST", "EPOCH", "VERSION", "MIGRATION", "POLICIES", "PORTS"];
                context.print_page(&VmWithPorts::fetch_page(context, page).await, header, |row| {
                    let [id, tenant, host, epoch, version, migration, policies] = format_row(&row.vm);
                    [id, tenant, host, epoch, version, migration, policies, row.format_states()]
                })
            }
            Self::Place { vm, host, expected_epoch } => {
                place_vm(context, &vm, Placement { host, expected_epoch }).await
            }
            Self::Unplace { vm, expected_epoch, wait } => {
                let epoch = match expected_epoch {
                    Some(epoch) => epoch,
                    // After a restore, only a refused write tells reconciliation not to place a lost VM.
                    None => match client.get_vm(&vm).await {
                        Err(error) if error.get_status() == Some(404) => 0,
                        result => result?.latest_epoch,
                    },
                };
                let change = wait.submit(context, None, async |options| client.unplace_vm(&vm, epoch, options).await);
                context.print(&change.await?, |change| {
                    format!("{vm}: unplaced at epoch {}; {}", format_optional(change.epoch), format_change(change))
                })
            }
            Self::Migrate(arguments) => arguments.run(context).await,
            Self::Delete { vm, write } => {
                let change = write.submit(context, async |options| client.delete_vm(&vm, options).await).await?;
                context.print(&change, |change| format!("{vm}: deleted; {}", format_change(change)))
            }
            Self::Connections { vm, page } => super::live_state::list_connections(context, &vm, &page).await,
            Self::RuleHits { vm, page } => super::live_state::list_rule_hits(context, &vm, &page).await,
            Self::Reach(arguments) => arguments.run(context).await,
            Self::Drops { vm } => context.print(&client.get_vm_drops(&vm).await?, super::traffic::format_traffic),
            Self::Explain(arguments) => {
                let packet = PacketQuery {
                    direction: arguments.direction,
                    protocol: arguments.protocol,
                    source: arguments.source,
                    destination: arguments.destination,
                    source_port: arguments.source_port,
                    destination_port: arguments.destination_port,
                    icmp_type: arguments.icmp_type,
                    icmp_code: arguments.icmp_code,
                    nic: arguments.nic,
                };
                context.print(&client.explain_packet(&arguments.vm, &packet).await?, format_explanation)
            }
        }
    }
}

/// A mistyped or cordoned host must not leave an unplaced VM behind.
async fn check_host(context: &Context, host: &Id) -> Result<(), ClientError> {
    if !context.client.get_host(host).await?.is_cordoned {
        return Ok(());
    }
    let detail = format!("host {host} is cordoned; choose another host, or run `epochwall host uncordon {host}`");
    Err(ClientError::Problem(Box::new(Problem { status: 409, detail, ..Problem::default() })))
}

/// Sends only the given fields, so it overwrites no concurrent change of another.
async fn update_vm(context: &Context, vm: &Id, fields: SpecArgs, write: &WriteArgs) -> Result<Change> {
    let client = &context.client;
    let patch = fields.build_nic_patch();
    if patch.nic.is_none() && patch.remove.is_empty() && patch.policy_lists.is_none() {
        return write.submit(context, async |options| client.patch_vm(vm, &patch.patch, options).await).await;
    }
    let result = write.submit(context, async |options| client.patch_nics(vm, &patch, options).await).await;
    let error = result.as_ref().err().filter(|error| !error.is::<UnconfirmedChange>());
    let problem = error.and_then(|error| error.downcast_ref::<ClientError>()?.get_problem());
    match problem.map(|problem| (problem.get_code(), problem)) {
        Some(("unknown-nic" | "change-pending", problem)) if problem.state.is_none() && !patch.remove.is_empty() => {
            anyhow::bail!("--remove-nics: {}; this command wrote nothing", problem.detail)
        }
        _ => result,
    }
}

async fn place_vm(context: &Context, vm: &Id, placement: Placement) -> Result<()> {
    let change = context.client.place_vm(vm, &placement, &WriteOptions::default()).await?;
    context
        .print(&change, |change| format!("{vm}: open on {} at epoch {}", placement.host, format_optional(change.epoch)))
}

pub fn format_migration(vm: &Vm) -> String {
    // A store of an earlier release reports only the open migration.
    let open = vm.migration.as_ref().map(|open| (&open.source, &open.target, open.epoch));
    let undecided =
        vm.get_undecided_migration().map(|migration| (&migration.source, &migration.target, migration.epoch));
    format_optional(undecided.or(open).map(|(source, target, epoch)| {
        let suffix = match vm.migration.as_ref().map(|open| open.state) {
            Some(MigrationState::Staged) => "",
            Some(MigrationState::SourceLost) => " (source lost)",
            None => " (source recovered)",
        };
        format!("{source} to {target} at epoch {epoch}{suffix}")
    }))
}

fn format_nic(nic: &Nic) -> String {
    let network = nic.network.iter().flatten().map(|network| format!("; network {network}"));
    let policies = nic.get_policies().map(|policies| format!("; policies {}", format_list(policies)));
    let suffix = String::from_iter(network.chain(policies));
    format!("{} ({}; {}{suffix})", nic.id, format_optional(nic.mac), format_list(&nic.addresses))
}

/// Returns each policy once, and says if the VM is in observe mode.
fn format_policies(vm: &Vm) -> String {
    let mut policies = Vec::from_iter(vm.operator_policies.iter().chain(&vm.policies));
    for policy in vm.additional_nics.iter().filter_map(Nic::get_policies).flatten() {
        if !policies.contains(&policy) {
            policies.push(policy);
        }
    }
    format_list(policies) + if vm.mode == VmMode::Observe { " (observed)" } else { "" }
}

fn format_row(vm: &Vm) -> [String; 7] {
    [
        vm.id.to_string(),
        vm.tenant.to_string(),
        format_optional(vm.host.as_ref()),
        vm.epoch.to_string(),
        vm.version.to_string(),
        format_migration(vm),
        format_policies(vm),
    ]
}

fn format_vm(details @ VmWithPorts { vm, .. }: &VmWithPorts) -> String {
    let has_nic_policies = vm.additional_nics.iter().any(|nic| nic.get_policies().is_some());
    let gap = vm.last_cutover.and_then(|cutover| cutover.gap_us).map(|gap_us| format!("{gap_us} us"));
    format_fields([
        ("VM", vm.id.to_string()),
        ("Tenant", vm.tenant.to_string()),
        ("Host", format_optional(vm.host.as_ref())),
        ("Ports", details.format_states()),
        ("Epoch", vm.epoch.to_string()),
        ("Latest epoch", vm.latest_epoch.to_string()),
        ("Version", vm.version.to_string()),
        ("Spec version", format_optional(vm.spec_version)),
        ("Source revision", format_optional(vm.source_revision)),
        ("Operator policies", format_list(&vm.operator_policies)),
        ("Policies", format_list(&vm.policies) + if has_nic_policies { " (primary NIC only)" } else { "" }),
        ("Mode", vm.mode.as_str().to_owned()),
        ("Log drops", vm.log_drops.to_string()),
        ("Network", format_optional(vm.network.as_ref())),
        ("MAC", format_optional(vm.mac)),
        ("Addresses", format_list(&vm.addresses)),
        ("Source check", vm.source_check.to_string()),
        ("Additional MACs", format_list(&vm.additional_macs)),
        ("DHCP servers", format_list(&vm.dhcp_servers)),
        ("Serves DHCP", vm.serves_dhcp.to_string()),
        ("Advertises routers", vm.advertises_routers.to_string()),
        ("Additional NICs", format_list(vm.additional_nics.iter().map(format_nic))),
        ("Migration", format_migration(vm)),
        ("Last cutover gap", format_optional(gap)),
    ])
}

fn format_member(MatchedMember { field, id, prefix, vm }: &MatchedMember) -> String {
    let prefix = prefix.map_or_else(|| "the address".to_owned(), |prefix| prefix.to_string());
    format!("{field} {id} contains {prefix}{}", vm.as_ref().map(|vm| format!(" of VM {vm}")).unwrap_or_default())
}

fn format_clauses(clauses: impl Iterator<Item = String>) -> String {
    format_optional(clauses.reduce(|text, clause| format!("{text}; {clause}")))
}

fn format_explanation(explanation: &Explanation) -> String {
    format_fields([
        ("Verdict", if explanation.verdict == Verdict::Forward { "forward" } else { "drop" }.to_owned()),
        ("Reason", explanation.reason.clone()),
        ("Unless", format_optional((!explanation.exceptions.is_empty()).then(|| explanation.exceptions.join("; or ")))),
        (
            "Passed",
            format_clauses(explanation.passes.iter().map(|pass| {
                let rule = pass.rule.as_ref().map(|rule| format!(", rule {}", rule.id)).unwrap_or_default();
                format!("{} policy {}{rule}", pass.tier, pass.policy)
            })),
        ),
        ("Tier", format_optional(explanation.tier)),
        ("Policy", format_optional(explanation.policy.as_ref())),
        ("Rule", format_optional(explanation.rule.as_ref().map(format_rule))),
        ("Members", format_clauses(explanation.members.iter().map(format_member))),
        ("Version", explanation.version.to_string()),
        ("Epoch", explanation.epoch.to_string()),
        ("Host", format_optional(explanation.host.as_ref())),
        ("Port", format_optional(explanation.port_state)),
    ])
}

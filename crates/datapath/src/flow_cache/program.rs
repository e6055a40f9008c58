//! Loads a port's program, attaches it to both interfaces, and finds it again in a later process.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use epochwall_flow_cache_program::layout::{KernelLayout, Memory};
use epochwall_flow_cache_program::{EGRESS, INGRESS, PROGRAM};
use serde::{Deserialize, Serialize};

use super::FlowCache;
use super::btf::TypeInformation;
use crate::bpf::{self, Hook, Position};
use crate::compute_stable_hash;

/// Of the map and of the program.
const OBJECT_NAME: &bpf::ObjectName = b"epochwall_flows\0";
const TYPE_INFORMATION_PATH: &str = "/sys/kernel/btf/vmlinux";
const POSSIBLE_CPUS_PATH: &str = "/sys/devices/system/cpu/possible";
/// The opcode of an instruction that loads a 64-bit value, and the source register that makes it an address in a map.
const WIDE_LOAD: u8 = 0x18;
const PSEUDO_MAP_VALUE: u8 = 2;

/// Names a port's program and map for the rest of the boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowCacheAttachment {
    /// Of the guest's side and of the uplink.
    pub interface_indexes: [u32; 2],
    pub program_id: u32,
    pub map_id: u32,
}

/// A program that the verifier has accepted, and that is not attached yet.
pub struct FlowCacheProgram {
    descriptor: OwnedFd,
    cache: FlowCache,
    attachment: FlowCacheAttachment,
}

impl FlowCacheProgram {
    /// `interface_indexes` are of the guest's side and of the uplink. The error says why this host has no flow cache.
    pub fn load(interface_indexes: [u32; 2]) -> Result<Self> {
        // The program orders its memory accesses without barriers.
        ensure!(cfg!(target_arch = "x86_64"), "the flow cache runs only on x86-64");
        let map = bpf::create_array(size_of::<Memory>(), OBJECT_NAME)
            .map_err(|error| describe_error("create a BPF map", error))?;
        bpf::list_programs(interface_indexes[0], Hook::Ingress).map_err(|error| match error.raw_os_error() {
            Some(libc::EINVAL) => anyhow!("the kernel lacks tcx, which is in Linux 6.6 and later"),
            _ => describe_error("list the interface's tcx programs", error),
        })?;
        let descriptor = load_instructions(&map)?;
        let (program_id, map_id) = (bpf::read_id(descriptor.as_fd())?, bpf::read_id(map.as_fd())?);
        let cache = FlowCache::map_kernel_memory(map).context("cannot map the flow cache")?;
        let settings = &cache.get_memory().settings;
        read_kernel_layout(&settings.kernel)?;
        settings.cpu_count.store(read_cpu_count()?, Ordering::Relaxed);
        settings.hash_seed.store(rand::random(), Ordering::Relaxed);
        settings.interface_indexes[EGRESS].store(interface_indexes[0], Ordering::Relaxed);
        settings.interface_indexes[INGRESS].store(interface_indexes[1], Ordering::Relaxed);
        settings.program_hash.store(compute_stable_hash(PROGRAM), Ordering::Relaxed);
        Ok(Self { descriptor, cache, attachment: FlowCacheAttachment { interface_indexes, program_id, map_id } })
    }

    pub fn get_attachment(&self) -> FlowCacheAttachment {
        self.attachment
    }

    /// Blocks for an RCU grace period on each interface. The program is inactive until a datapath has the cache. After an
    /// error, it may be attached to one interface.
    pub fn attach(self) -> Result<FlowCache> {
        for interface_index in self.attachment.interface_indexes {
            bpf::attach_program(interface_index, Hook::Ingress, Position::First, self.descriptor.as_fd())
                .map_err(|error| describe_error("attach the program", error))?;
        }
        Ok(self.cache)
    }
}

impl FlowCacheAttachment {
    /// Whether `descriptor` is that of the attachment's map.
    pub fn has_map(&self, descriptor: impl AsFd) -> bool {
        bpf::read_id(descriptor.as_fd()).is_ok_and(|id| id == self.map_id)
    }

    /// Maps the cache of an earlier process. Without its `descriptor`, that needs `CAP_SYS_ADMIN`.
    pub fn open_cache(&self, descriptor: Option<OwnedFd>) -> io::Result<FlowCache> {
        let descriptor = descriptor.map_or_else(|| bpf::open_map(self.map_id), Ok)?;
        let create_error = || io::Error::other(format!("BPF map {} is not a flow cache of this release", self.map_id));
        if bpf::read_value_size(descriptor.as_fd())? != size_of::<Memory>() {
            return Err(create_error());
        }
        let cache = FlowCache::map_kernel_memory(descriptor)?;
        let settings = &cache.get_memory().settings;
        let indexes = [EGRESS, INGRESS].map(|direction| settings.interface_indexes[direction].load(Ordering::Relaxed));
        let is_own = settings.program_hash.load(Ordering::Relaxed) == compute_stable_hash(PROGRAM);
        (is_own && indexes == self.interface_indexes).then_some(cache).ok_or_else(create_error)
    }

    /// Whether both interfaces have the program.
    pub fn is_attached(&self) -> bool {
        let has_program =
            |&index| bpf::list_programs(index, Hook::Ingress).is_ok_and(|(ids, _)| ids.contains(&self.program_id));
        self.interface_indexes.iter().all(has_program)
    }

    /// Whether the program is the first of both interfaces.
    pub fn is_first(&self) -> bool {
        let is_first = |&index| {
            bpf::list_programs(index, Hook::Ingress).is_ok_and(|(ids, _)| ids.first() == Some(&self.program_id))
        };
        self.interface_indexes.iter().all(is_first)
    }

    /// Blocks for an RCU grace period on each interface, after which the program no longer runs there.
    pub fn detach(&self) -> io::Result<()> {
        self.interface_indexes.iter().try_for_each(|&index| bpf::detach_program(index, Hook::Ingress, self.program_id))
    }
}

fn load_instructions(map: &OwnedFd) -> Result<OwnedFd> {
    let mut instructions = PROGRAM.to_vec();
    for instruction in instructions.as_chunks_mut::<8>().0 {
        if instruction[0] == WIDE_LOAD && instruction[1] >> 4 == PSEUDO_MAP_VALUE {
            instruction[4..].copy_from_slice(&map.as_raw_fd().to_le_bytes());
        }
    }
    // Without `CAP_PERFMON`, the verifier refuses the program.
    bpf::load_program(&instructions, c"GPL", OBJECT_NAME)
        .map_err(|error| anyhow!("cannot load the program, which needs CAP_BPF and CAP_PERFMON: {error}"))
}

fn describe_error(action: &str, error: io::Error) -> anyhow::Error {
    let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
    anyhow!("cannot {action}: {error}{}", if is_denied { "; the agent needs CAP_BPF and CAP_PERFMON" } else { "" })
}

/// Returns the highest index that a CPU can have, plus one.
fn read_cpu_count() -> Result<u32> {
    let text = fs::read_to_string(POSSIBLE_CPUS_PATH).with_context(|| format!("cannot read {POSSIBLE_CPUS_PATH}"))?;
    let last_index = text.trim().rsplit([',', '-']).next().and_then(|index| index.parse::<u32>().ok());
    Ok(last_index.with_context(|| format!("{POSSIBLE_CPUS_PATH} has {text:?}, which is no list of CPUs"))? + 1)
}

fn read_kernel_layout(layout: &KernelLayout) -> Result<()> {
    let bytes = fs::read(TYPE_INFORMATION_PATH)
        .with_context(|| format!("cannot read {TYPE_INFORMATION_PATH}, which needs CONFIG_DEBUG_INFO_BTF"))?;
    let types = TypeInformation::parse(&bytes).with_context(|| format!("cannot parse {TYPE_INFORMATION_PATH}"))?;
    let find_bit_offset = |structure: &str, member: &str| {
        types.find_member(structure, member).with_context(|| format!("the kernel's struct {structure} lacks {member}"))
    };
    let find_offset = |member| Ok::<_, anyhow::Error>(find_bit_offset("sk_buff", member)? / 8);
    let find_flag = |name: &str| types.find_enumerator(name).with_context(|| format!("the kernel lacks {name}"));
    ensure!(find_offset("csum_offset")? == find_offset("csum_start")? + 2, "csum_offset does not follow csum_start");
    let ignored_flags = ["SKB_GSO_DODGY", "SKB_GSO_TCP_ECN", "SKB_GSO_TCP_ACCECN", "SKB_GSO_TCP_FIXEDID"];
    let fields: [(&AtomicU32, u32); 10] = [
        (&layout.ip_summed_offset, find_bit_offset("sk_buff", "ip_summed")?),
        (&layout.csum_start_offset, find_offset("csum_start")?),
        (&layout.mac_header_offset, find_offset("mac_header")?),
        (&layout.head_offset, find_offset("head")?),
        (&layout.end_offset, find_offset("end")?),
        (&layout.gso_type_offset, find_bit_offset("skb_shared_info", "gso_type")? / 8),
        (&layout.gso_ignored_flags, ignored_flags.into_iter().filter_map(|name| types.find_enumerator(name)).sum()),
        (&layout.gso_tcp_ipv4, find_flag("SKB_GSO_TCPV4")?),
        (&layout.gso_tcp_ipv6, find_flag("SKB_GSO_TCPV6")?),
        (&layout.gso_udp_segments, find_flag("SKB_GSO_UDP_L4")?),
    ];
    fields.into_iter().for_each(|(field, value)| field.store(value, Ordering::Relaxed));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The program is not attached.
    #[test]
    fn the_verifier_accepts_the_program_and_its_map_opens_again() {
        const LOOPBACK_INDEX: u32 = 1;
        let is_privileged = rustix::thread::capabilities(None)
            .is_ok_and(|sets| sets.effective.contains(rustix::thread::CapabilitySet::SYS_ADMIN));
        let (true, Ok(map)) = (is_privileged, bpf::create_array(size_of::<Memory>(), OBJECT_NAME)) else {
            return eprintln!("skipped: this process cannot use BPF");
        };
        load_instructions(&map).unwrap();
        if bpf::list_programs(LOOPBACK_INDEX, Hook::Ingress).is_err() || !fs::exists(TYPE_INFORMATION_PATH).unwrap() {
            return eprintln!("{:#}", FlowCacheProgram::load([LOOPBACK_INDEX, 2]).err().unwrap());
        }
        let program = FlowCacheProgram::load([LOOPBACK_INDEX, 2]).unwrap();
        let attachment = program.get_attachment();
        assert!(attachment.open_cache(None).is_ok() && !attachment.is_attached());
        assert!(FlowCacheAttachment { interface_indexes: [LOOPBACK_INDEX, 3], ..attachment }.open_cache(None).is_err());
    }
}

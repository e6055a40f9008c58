//! The agent's memory does not grow with the number of VMs that it has held.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use epochwall_agent_core::TableLabel;
use epochwall_protocol::Epoch;

use super::*;

thread_local! {
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward their arguments unchanged to the system allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size().cast_signed());
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size().cast_signed());
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn create_agent() -> Agent<Index> {
    let config = AgentConfig {
        host: "host".parse().unwrap(),
        failure_domain: String::new(),
        zone: None,
        handoff_address: String::new(),
        seed_addresses: vec!["relay:1".into()],
        random_seed: [0; 32],
    };
    Agent::new(config, Vec::new(), Time::ZERO)
}

fn create_core(directory: &std::path::Path) -> AgentCore {
    AgentCore::new(create_agent(), TableFiles::open(Some(directory), directory, "boot"))
}

#[test]
fn dropped_tables_leave_no_memory_for_their_vm_ids() {
    let (directory, datapath) = (tempfile::tempdir().unwrap(), Datapath::start(&DatapathConfig::default()).unwrap());
    let mut core = create_core(directory.path());
    let live_bytes = [0..100, 100..1100].map(|indexes| {
        for vm in indexes.map(|index| format!("vm-{index:032}").parse::<Id>().unwrap()) {
            core.start_vm_state(&datapath, vm.clone());
            core.label_table(vm.clone(), TableLabel::new(1, Epoch(1)));
            core.remove_vm_state(&vm);
        }
        LIVE_BYTES.get()
    });
    assert!(live_bytes[1] - live_bytes[0] < 1000, "1,000 VMs changed the live bytes: {live_bytes:?}");
}

//! Untagged QEMU processes that may belong to another VM.

use epochwall_hypervisor::{Backend, Placement};

use crate::faults::run_test;
use crate::mock::{MAC, SOURCE, TARGET, Testbed, World};

const OTHER_MAC: &str = "52:54:00:00:00:06";

/// Expects a refusal that contains `expected_error` and changes nothing, or else a migration.
fn check_migration(expected_error: Option<&str>, configure_world: impl FnOnce(&mut World)) {
    run_test(async {
        let testbed = Testbed::start(&[]);
        configure_world(&mut testbed.world.lock());
        let result = testbed.run_driver().await.unwrap().map_err(|error| format!("{error:#}"));
        assert_eq!(result.is_ok(), expected_error.is_none(), "{result:?}");
        let Some(expected_error) = expected_error else { return };
        let (error, world) = (result.unwrap_err(), testbed.world.lock());
        assert!(error.starts_with("nothing was changed") && error.contains(expected_error), "{error}");
        assert_eq!(world.placement, Placement::OnSource);
        assert!(world.copies.iter().all(|copy| copy.tag.is_none() && copy.run_state != "exited"));
    });
}

fn set_guest_mac(world: &mut World, side: usize) {
    world.copies[side].network_description = world.copies[side].network_description.replace(MAC, OTHER_MAC);
}

fn remove_nics(world: &mut World) {
    world.copies.iter_mut().for_each(|copy| (copy.network_description, copy.device_tree) = Default::default());
}

fn list_backends() -> [Backend; 2] {
    [Backend::Tap("tap0".to_owned()), Backend::VhostUser("/port".into())]
}

#[test]
fn qemu_with_another_mac_is_refused() {
    for (side, expected_error) in [(SOURCE, "check --source-qmp"), (TARGET, "check --target-qmp")] {
        check_migration(Some(expected_error), |world| {
            set_guest_mac(world, side);
            world.copies[side].device_tree = world.copies[side].device_tree.replace(MAC, OTHER_MAC);
            // Another host may have a TAP of the same name.
            world.network.source_ports.push(("vm".parse().unwrap(), Backend::Tap("tap0".to_owned())));
        });
    }
}

#[test]
fn guest_that_has_changed_its_mac_migrates() {
    for declared_mac in [MAC, OTHER_MAC] {
        check_migration(None, |world| {
            set_guest_mac(world, SOURCE);
            world.network.macs = [declared_mac.parse().unwrap()].into();
        });
    }
}

#[test]
fn qemu_with_the_same_mac_on_the_port_of_another_vm_is_refused() {
    for backend in list_backends() {
        let ports = vec![("other".parse().unwrap(), backend)];
        check_migration(Some("source QEMU uses the port"), |world| world.network.source_ports = ports.clone());
        check_migration(Some("target QEMU uses the port"), |world| world.network.target_ports = ports);
    }
}

#[test]
fn vm_without_a_mac_is_identified_by_its_port() {
    check_migration(Some("names no port"), |world| world.network.macs.clear());
    for backend in list_backends() {
        check_migration(None, |world| {
            world.network.macs.clear();
            world.network.source_ports.push(("vm".parse().unwrap(), backend));
        });
    }
}

#[test]
fn qemu_without_a_nic_needs_a_vm_without_a_port_and_the_same_disks() {
    check_migration(None, remove_nics);
    check_migration(Some("their disks differ"), |world| {
        remove_nics(world);
        world.copies[SOURCE].disk_file = "/disks/other";
    });
    check_migration(Some("check --source-qmp"), |world| {
        remove_nics(world);
        world.network.source_ports.push(("vm".parse().unwrap(), Backend::Tap("tap0".to_owned())));
    });
}

#[test]
fn target_qemu_on_another_tap_than_its_port_is_refused() {
    for (target_tap, expected_error) in [("tap0", None), ("tap2", Some("check its `ifname`"))] {
        check_migration(expected_error, |world| {
            world.network.source_ports.push(("vm".parse().unwrap(), Backend::Tap("tap0".to_owned())));
            world.network.target_ports.push(("vm".parse().unwrap(), Backend::Tap(target_tap.to_owned())));
        });
    }
}

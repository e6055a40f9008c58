//! Opens and closes the probe port and the synthetic streams, which a production build omits.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use epochwall_policy::Id;
use parking_lot::{Mutex, MutexGuard};

use super::{Datapath, Ports};
use crate::gate::Gates;
use crate::ports::probe::ProbePort;
use crate::ports::stream::StreamPort;
use crate::worker::Registration;

const PROBE_BUFFER_SIZE: usize = 4 << 20;

#[derive(Default)]
pub(super) struct TestPorts {
    /// With one registration per worker.
    probe: Option<(Arc<Mutex<ProbePort>>, Vec<Registration>)>,
    synthetic: BTreeMap<Id, Registration>,
}

impl TestPorts {
    pub(super) fn take_probe_socket(&mut self) -> Option<OwnedFd> {
        let (port, registrations) = self.probe.take()?;
        let socket = port.lock().socket.take()?;
        registrations.iter().for_each(|registration| registration.watcher.unwatch(socket.as_fd()));
        Some(socket.into())
    }
}

impl Datapath {
    /// Returns the bound address of the probe port.
    pub fn get_probe_address(&self) -> Option<SocketAddr> {
        self.ports.lock().test.probe.as_ref()?.0.lock().socket.as_ref()?.local_addr().ok()
    }

    pub(super) fn open_probe_port(&self, inherited_socket: Option<OwnedFd>) -> io::Result<()> {
        let Some(address) = self.config.probe_address else { return Ok(()) };
        let is_configured = |bound: SocketAddr| bound == address || (address.port() == 0 && bound.ip() == address.ip());
        let inherited = inherited_socket.map(UdpSocket::from);
        let socket = match inherited.filter(|socket| socket.local_addr().is_ok_and(is_configured)) {
            Some(socket) => socket,
            None => UdpSocket::bind(address).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot bind --probe-address {address}: {error}"))
            })?,
        };
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, PROBE_BUFFER_SIZE)?;
        let port = Arc::new(Mutex::new(ProbePort::new(socket)));
        let registrations: Vec<_> = self.workers.iter().map(|worker| worker.add_port(port.clone())).collect();
        for registration in &registrations {
            port.lock().socket.iter().try_for_each(|socket| registration.watcher.watch(socket.as_fd()))?;
        }
        self.ports.lock().test.probe = Some((port, registrations));
        Ok(())
    }

    pub(super) fn update_synthetic_ports(&self, mut ports: MutexGuard<'_, Ports>, gates: &Gates) {
        let Some(rate) = self.config.synthetic_rate else { return };
        ports.test.synthetic.retain(|vm, _| gates.find(vm.as_str()).is_some());
        for gate in gates.iter() {
            ports.test.synthetic.entry(gate.vm.clone()).or_insert_with(|| {
                self.select_worker().add_port(Arc::new(Mutex::new(StreamPort::new(gate, rate, &self.config))))
            });
        }
    }
}

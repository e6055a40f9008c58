mod faults;
mod identity;
mod mock;
mod mock_firewall;
mod observations;
mod rollbacks;
mod tags;

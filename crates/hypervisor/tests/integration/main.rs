mod faults;
mod identity;
mod mock;
mod rollbacks;
mod tags;

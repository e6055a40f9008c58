mod faults;
mod identity;
mod mock;
mod tags;

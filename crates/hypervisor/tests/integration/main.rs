mod faults;
mod mock;
mod tags;

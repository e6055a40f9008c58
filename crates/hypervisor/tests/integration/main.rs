mod faults;
mod mock;

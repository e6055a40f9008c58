//! Sums the replies to each change, and sends one reply upstream after the last.

use std::collections::HashMap;
use std::io::Write;
use std::net::TcpStream;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};

use crate::protocol::Acknowledgement;

pub struct Aggregator {
    upstream: TcpStream,
    /// The number of outstanding replies and the sum so far, by change index.
    pending_changes: Mutex<HashMap<u32, (usize, Acknowledgement)>>,
    write_lock: Mutex<()>,
}

impl Aggregator {
    pub fn new(upstream: TcpStream) -> Arc<Self> {
        Arc::new(Self { upstream, pending_changes: Mutex::default(), write_lock: Mutex::default() })
    }

    pub fn expect_replies(&self, change_index: u32, reply_count: usize) -> Result<()> {
        let sum = Acknowledgement { change_index, ..Acknowledgement::default() };
        if reply_count == 0 {
            return self.send_reply(sum);
        }
        self.pending_changes.lock().unwrap().insert(change_index, (reply_count, sum));
        Ok(())
    }

    pub fn add_reply(&self, reply: Acknowledgement) -> Result<()> {
        let mut pending_changes = self.pending_changes.lock().unwrap();
        let (remaining_count, sum) = pending_changes
            .get_mut(&reply.change_index)
            .with_context(|| format!("unexpected acknowledgement of change {}", reply.change_index))?;
        sum.add(reply);
        *remaining_count -= 1;
        if *remaining_count > 0 {
            return Ok(());
        }
        let sum = *sum;
        pending_changes.remove(&reply.change_index);
        drop(pending_changes);
        self.send_reply(sum)
    }

    fn send_reply(&self, sum: Acknowledgement) -> Result<()> {
        let _guard = self.write_lock.lock().unwrap();
        Ok((&self.upstream).write_all(&sum.to_bytes())?)
    }
}

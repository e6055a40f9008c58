//! Sends more writes than the store can take, each once, and then reads which of them have taken effect.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use epochwall_client::types::AddressSetPatch;
use epochwall_client::{Client, WriteOptions};
use epochwall_policy::Id;
use epochwall_policy::ipnet::IpNet;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Load;
use crate::history::{Flood, FloodOutcome, FloodWrite};
use crate::rules::create_id;

const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// 2,000 writes per second fill a stalled store's window in a quarter of a second, and do not overload the check itself.
const ROUND_WRITE_COUNT: usize = 40;
/// The flood ends at this many refusals for overload, or at the duration.
const REFUSAL_COUNT: usize = 200;
const MAX_DURATION: Duration = Duration::from_secs(10);
/// One write in this many is pipelined after the one before it.
const PIPELINING_PERIOD: u32 = 4;

/// Write `index` adds this to the flood's set.
fn get_member(index: u32) -> IpNet {
    std::net::IpAddr::from(Ipv4Addr::from(index)).into()
}

/// The writes of one flood to one address set. No rule names that set, so the judge's model need not know it.
pub struct RunningFlood {
    client: Client,
    set: Id,
    sent: u64,
    writes: Vec<FloodWrite>,
    calls: JoinSet<(usize, FloodOutcome)>,
}

impl RunningFlood {
    pub async fn create_set(load: &Load) -> Result<Self> {
        let (client, sent) = (load.client.clone(), load.recorder.read_clock());
        let set = create_id(format!("{}.flood-{sent}", load.tenant));
        client.put_address_set(&set, &Default::default(), &WriteOptions::default()).await?;
        Ok(Self { client, set, sent, writes: Vec::new(), calls: JoinSet::new() })
    }

    pub async fn send_until_refused(&mut self) {
        let (deadline, mut refusal_count) = (Instant::now() + MAX_DURATION, 0);
        while refusal_count < REFUSAL_COUNT && Instant::now() < deadline {
            (0..ROUND_WRITE_COUNT).for_each(|_| self.start_write());
            sleep(ROUND_INTERVAL).await;
            while let Some(Ok((index, outcome))) = self.calls.try_join_next() {
                refusal_count += usize::from(outcome == FloodOutcome::Overloaded);
                self.writes[index].outcome = outcome;
            }
        }
    }

    fn start_write(&mut self) {
        let (index, client, set) = (self.writes.len(), self.client.clone(), self.set.clone());
        let number = u32::try_from(index).expect("a flood has at most 20,000 writes");
        let is_pipelined = number % PIPELINING_PERIOD == 1;
        self.writes.push(FloodWrite { outcome: FloodOutcome::Unknown, is_pipelined, is_applied: false });
        let options = WriteOptions {
            idempotency_key: Some(format!("{set}-{index}")),
            predecessor_key: is_pipelined.then(|| format!("{set}-{}", index - 1)),
            ..WriteOptions::default()
        };
        self.calls.spawn(async move {
            let patch = AddressSetPatch { add: vec![get_member(number)], remove: Vec::new(), ..Default::default() };
            let outcome = match client.patch_address_set(&set, &patch, &options).await {
                Ok(_) => FloodOutcome::Committed,
                Err(error) => match error.get_problem().filter(|_| error.is_definite_refusal()) {
                    Some(problem) if problem.get_code() == "overloaded" => FloodOutcome::Overloaded,
                    Some(_) => FloodOutcome::Refused,
                    None => FloodOutcome::Unknown,
                },
            };
            (index, outcome)
        });
    }

    pub async fn wait_for_answers(&mut self) {
        for (index, outcome) in std::mem::take(&mut self.calls).join_all().await {
            self.writes[index].outcome = outcome;
        }
    }

    /// Call this once every write is answered.
    pub async fn read_result(&self) -> Result<Flood> {
        // It follows any refused write that the leader would still have queued.
        let last_patch = AddressSetPatch { add: vec![get_member(u32::MAX)], remove: Vec::new(), ..Default::default() };
        self.client.patch_address_set(&self.set, &last_patch, &WriteOptions::default()).await?;
        let addresses = self.client.get_address_set(&self.set, None).await?.addresses;
        let members = std::collections::HashSet::<IpNet>::from_iter(addresses.iter());
        let mut writes = self.writes.clone();
        (0..).zip(&mut writes).for_each(|(index, write)| write.is_applied = members.contains(&get_member(index)));
        Ok(Flood { object: self.set.clone(), sent: self.sent, writes })
    }
}

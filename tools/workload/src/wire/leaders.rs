//! Which host leads each slot, as far as `LOCATE` last knew. A stale entry costs only a hop.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use tallyport_client::Client;
use tallyport_model::Slot;

use super::{Cluster, resolve};

const REFRESH_EVERY: Duration = Duration::from_secs(2);
const REFRESH_AFTER_TROUBLE: Duration = Duration::from_millis(100);
const NO_HOST: usize = usize::MAX;

pub struct Leaders {
    host_of_shard: Vec<AtomicUsize>,
    doubted: AtomicBool,
}

impl Leaders {
    /// Starts a thread that keeps the table fresh for as long as anyone holds it.
    pub fn follow(cluster: &Cluster) -> Result<Arc<Leaders>> {
        let mut client = cluster.client().with_reply_timeout(Duration::from_secs(1));
        let shards =
            u16::try_from(client.locate(&key_in(|slot| slot.0 == Slot::COUNT - 1))?.shard + 1)?;
        let keys: Vec<String> =
            (0..shards).map(|shard| key_in(|slot| slot.shard(shards).0 == shard)).collect();
        let leaders = Arc::new(Leaders {
            host_of_shard: keys.iter().map(|_| AtomicUsize::new(NO_HOST)).collect(),
            doubted: AtomicBool::new(true),
        });
        let addresses: Vec<_> = cluster.destinations.iter().map(|node| node.address).collect();
        let weak = Arc::downgrade(&leaders);
        std::thread::spawn(move || {
            let mut refreshed = Instant::now();
            while let Some(leaders) = weak.upgrade() {
                if leaders.doubted.swap(false, Relaxed) || refreshed.elapsed() > REFRESH_EVERY {
                    for (key, host) in keys.iter().zip(&leaders.host_of_shard) {
                        let leader = leader_of(&mut client, key);
                        let known = addresses.iter().position(|&address| Some(address) == leader);
                        host.store(known.unwrap_or(NO_HOST), Relaxed);
                    }
                    refreshed = Instant::now();
                }
                std::thread::sleep(REFRESH_AFTER_TROUBLE);
            }
        });
        Ok(leaders)
    }

    pub fn host(&self, slot: Slot) -> Option<usize> {
        let shard = slot.shard(self.host_of_shard.len() as u16);
        Some(self.host_of_shard[usize::from(shard.0)].load(Relaxed)).filter(|&host| host != NO_HOST)
    }

    /// Asks for an early refresh, because a request had to be sent again.
    pub fn doubt(&self) {
        self.doubted.store(true, Relaxed);
    }
}

fn leader_of(client: &mut Client, key: &str) -> Option<std::net::SocketAddr> {
    resolve(&client.locate(key).ok()?.leader?).ok()
}

fn key_in(wanted: impl Fn(Slot) -> bool) -> String {
    let mut keys = (0..u32::MAX).map(|number| number.to_string());
    keys.find(|key| wanted(Slot::of(key.as_bytes()))).expect("some number falls in every slot")
}

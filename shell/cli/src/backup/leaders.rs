//! Which node leads each shard. It is only a hint, since any node passes a request on.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tallyport_client::Members;
use tallyport_model::placement::Overview;

use crate::admin::Admin;

/// Every node is asked for an overview, so one is not fetched often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Each shard's leader, by its client address. A thread keeps them up to date until this is dropped.
#[derive(Default)]
pub struct Leaders(Arc<Mutex<Vec<Option<String>>>>);

impl Leaders {
    pub fn follow(members: &Members, first: &Overview) -> Leaders {
        let leaders = Arc::new(Mutex::new(leaders_in(first)));
        let (weak, mut admin) =
            (Arc::downgrade(&leaders), Admin::without_retries(members.client()));
        thread::spawn(move || {
            thread::sleep(REFRESH_INTERVAL);
            while let Some(leaders) = weak.upgrade() {
                if let Ok(overview) = admin.overview() {
                    *leaders.lock().expect("no holder panics") = leaders_in(&overview);
                }
                thread::sleep(REFRESH_INTERVAL);
            }
        });
        Leaders(leaders)
    }

    /// Every node that leads a shard.
    pub fn all(&self) -> Vec<String> {
        let leaders = self.0.lock().expect("no holder panics");
        BTreeSet::from_iter(leaders.iter().flatten()).into_iter().cloned().collect()
    }

    pub fn of(&self, shard: usize) -> Option<String> {
        self.0.lock().expect("no holder panics").get(shard).cloned().flatten()
    }
}

fn leaders_in(overview: &Overview) -> Vec<Option<String>> {
    let address = |node: usize| overview.status.nodes[node].addr.clone();
    overview.shards.iter().map(|shard| shard.leader.map(address)).collect()
}

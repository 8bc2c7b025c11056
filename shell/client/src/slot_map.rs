//! Which node leads each slot, as `CLUSTER SLOTS` last said. A stale map costs only a network hop.

use std::{
    collections::HashSet,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use redis::{FromRedisValue, ParsingError, Value};

const SLOTS: u16 = 16_384;
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// After a failure, the map is fetched again this soon, or after the second time for each of its ranges.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const INTERVAL_PER_RANGE: Duration = Duration::from_millis(1);
/// Among more leaders than this, a client keeps to those of a few random slots, its *homes*. If every
/// client sent to every node, their packets would fill the network.
const MAX_ROUTED_NODES: usize = 48;
const HOMES: usize = 4;

/// Some slots, and the nodes that hold them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotRange {
    /// The slots of one shard.
    pub slots: RangeInclusive<u16>,
    /// The addresses of its nodes' cluster-mode ports, with the leader's first.
    pub nodes: Vec<String>,
}

impl FromRedisValue for SlotRange {
    fn from_redis_value(value: Value) -> Result<SlotRange, ParsingError> {
        let mut parts = Vec::<Value>::from_redis_value(value)?.into_iter();
        let mut slot = || u16::from_redis_value(parts.next().unwrap_or(Value::Nil));
        let slots = slot()?..=slot()?;
        let address = |node| {
            let (host, port, _, _) = <(String, u16, Value, Value)>::from_redis_value(node)?;
            let host = if host.contains(':') { format!("[{host}]") } else { host };
            Ok(format!("{host}:{port}"))
        };
        Ok(SlotRange { slots, nodes: parts.map(address).collect::<Result<_, ParsingError>>()? })
    }
}

#[derive(Default)]
pub struct SlotMap {
    /// The last slot of each range, in order, and the number of the host that leads it.
    leaders: Vec<(u16, usize)>,
    homes: Option<[u16; HOMES]>,
    asked_at: Option<Instant>,
    is_stale: bool,
}

impl SlotMap {
    pub fn leader(&self, key: &[u8]) -> Option<usize> {
        self.leader_of(crc16::State::<crc16::XMODEM>::calculate(hash_tag(key)) % SLOTS)
    }

    fn leader_of(&self, slot: u16) -> Option<usize> {
        Some(self.leaders.get(self.leaders.partition_point(|&(last, _)| last < slot))?.1)
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    /// Whether to fetch the map now. The next refresh is timed from this one, even if it fails.
    pub fn begin_refresh(&mut self, now: Instant) -> bool {
        let least = if self.is_stale { MIN_REFRESH_INTERVAL } else { REFRESH_INTERVAL };
        let interval = least.max(INTERVAL_PER_RANGE * self.leaders.len() as u32);
        let is_due = self.asked_at.is_none_or(|asked_at| now - asked_at >= interval);
        if is_due {
            (self.asked_at, self.is_stale) = (Some(now), false);
        }
        is_due
    }

    pub fn adopt(&mut self, leaders: Vec<(u16, usize)>) {
        let nodes = HashSet::<_>::from_iter(leaders.iter().map(|it| it.1)).len();
        self.leaders = leaders;
        if nodes > MAX_ROUTED_NODES {
            let draw = || std::array::from_fn(|_| rand::random_range(0..SLOTS));
            let slots = *self.homes.get_or_insert_with(draw);
            let homes = Vec::from_iter(slots.into_iter().filter_map(|slot| self.leader_of(slot)));
            self.leaders.iter_mut().zip(homes.iter().cycle()).for_each(|(it, &home)| it.1 = home);
        }
    }
}

/// What stands between the first `{` and the next `}`, or else the whole key.
fn hash_tag(key: &[u8]) -> &[u8] {
    let after_brace = key.splitn(2, |&byte| byte == b'{').nth(1);
    let tag = after_brace.and_then(|rest| Some(&rest[..rest.iter().position(|&it| it == b'}')?]));
    tag.filter(|tag| !tag.is_empty()).unwrap_or(key)
}

#[test]
fn among_many_nodes_a_client_keeps_to_a_few_and_leaves_one_that_leads_nothing() {
    let mut map = SlotMap::default();
    let mut used = |nodes: usize, weak: Option<usize>| {
        let leader = |nth: usize| Some(nth % nodes).filter(|&it| Some(it) != weak).unwrap_or(nodes);
        map.adopt((0..512).map(|nth| (nth as u16 * 32 + 31, leader(nth))).collect());
        HashSet::<_>::from_iter((0..SLOTS).map(|slot| map.leader_of(slot).unwrap()))
    };
    assert_eq!(used(48, None).len(), 48);
    let mut homes = used(100, None);
    assert!(homes.len() <= HOMES && used(100, None) == homes);
    let weak = *homes.iter().next().unwrap();
    homes.remove(&weak);
    homes.insert(100);
    assert_eq!(used(100, Some(weak)), homes);

    let now = Instant::now();
    assert!(map.begin_refresh(now));
    map.mark_stale();
    let due = [500, 512].map(|millis| map.begin_refresh(now + Duration::from_millis(millis)));
    assert_eq!(due, [false, true]);
}

//! Which node leads each slot, as `CLUSTER SLOTS` last said. A stale map costs only a network hop.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use redis::{FromRedisValue, ParsingError, Value};

const SLOTS: u16 = 16_384;
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// After a failure, the map is fetched again this soon.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(250);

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
    asked_at: Option<Instant>,
    is_stale: bool,
}

impl SlotMap {
    pub fn leader(&self, key: &[u8]) -> Option<usize> {
        let slot = crc16::State::<crc16::XMODEM>::calculate(hash_tag(key)) % SLOTS;
        Some(self.leaders.get(self.leaders.partition_point(|&(last, _)| last < slot))?.1)
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    /// Whether to fetch the map now. The next refresh is timed from this one, even if it fails.
    pub fn begin_refresh(&mut self, now: Instant) -> bool {
        let interval = if self.is_stale { MIN_REFRESH_INTERVAL } else { REFRESH_INTERVAL };
        let is_due = self.asked_at.is_none_or(|asked_at| now - asked_at >= interval);
        if is_due {
            (self.asked_at, self.is_stale) = (Some(now), false);
        }
        is_due
    }

    pub fn adopt(&mut self, leaders: Vec<(u16, usize)>) {
        self.leaders = leaders;
    }
}

/// What stands between the first `{` and the next `}`, or else the whole key.
fn hash_tag(key: &[u8]) -> &[u8] {
    let after_brace = key.splitn(2, |&byte| byte == b'{').nth(1);
    let tag = after_brace.and_then(|rest| Some(&rest[..rest.iter().position(|&it| it == b'}')?]));
    tag.filter(|tag| !tag.is_empty()).unwrap_or(key)
}

//! What some processes have cost, all their threads included, as Linux's `/proc` tells it.

use serde::{Deserialize, Serialize};

const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub written_bytes: u64,
}

impl Usage {
    /// Nothing if any of them cannot be read, since a partial sum would flatter the rest.
    pub fn of(pids: &[u32]) -> Option<Usage> {
        pids.iter().map(|&pid| Usage::of_one(pid)).reduce(|sum, one| Some(sum?.plus(one?)))?
    }

    pub fn plus(self, other: Usage) -> Usage {
        Usage {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            resident_bytes: self.resident_bytes + other.resident_bytes,
            written_bytes: self.written_bytes + other.written_bytes,
        }
    }

    pub fn since(self, before: Usage) -> Usage {
        Usage {
            cpu_seconds: self.cpu_seconds - before.cpu_seconds,
            resident_bytes: self.resident_bytes,
            written_bytes: self.written_bytes.saturating_sub(before.written_bytes),
        }
    }

    fn of_one(pid: u32) -> Option<Usage> {
        let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let nth_after = |text: &str, label, nth| -> Option<u64> {
            text.rsplit_once(label)?.1.split_whitespace().nth(nth)?.parse().ok()
        };
        let stat = read("stat")?;
        let (user, system) = (nth_after(&stat, ")", 11)?, nth_after(&stat, ")", 12)?);
        Some(Usage {
            cpu_seconds: (user + system) as f64 / TICKS_PER_SECOND,
            resident_bytes: nth_after(&read("status")?, "VmRSS:", 0)? << 10,
            written_bytes: nth_after(&read("io")?, "\nwrite_bytes:", 0)?,
        })
    }
}

//! What an audit starts from, and what it finds.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::say;

/// What the cluster told buyers during the runs, which its present state must bear out.
#[derive(Default, Serialize, Deserialize)]
pub struct Promises {
    /// Products and their serial numbers.
    pub serials: Vec<(u32, u32)>,
    pub sold_out: BTreeSet<u32>,
    /// The marks of the events that sales have left.
    pub sales: Vec<u64>,
    /// The items that the runs tried to list. Each generator looks for its own.
    #[serde(skip)]
    pub listed: Vec<u32>,
}

impl Promises {
    pub fn merge(parts: Vec<Promises>) -> Promises {
        let mut all = Promises::default();
        for part in parts {
            all.serials.extend(part.serials);
            all.sold_out.extend(part.sold_out);
            all.sales.extend(part.sales);
        }
        all
    }
}

pub struct Findings {
    pub list: Vec<Finding>,
    quiet: bool,
}

#[derive(Serialize)]
pub struct Finding {
    pub subject: &'static str,
    pub ok: bool,
    pub detail: String,
}

impl Findings {
    /// Unless it is `quiet`, each finding is printed as it is made.
    pub fn new(quiet: bool) -> Findings {
        Findings { list: Vec::new(), quiet }
    }

    pub fn add(&mut self, subject: &'static str, verdict: Result<String>) {
        let (ok, detail) = (verdict.is_ok(), verdict.unwrap_or_else(|error| format!("{error:#}")));
        if !self.quiet {
            say(format_args!("{:6} {subject}: {detail}", if ok { "ok" } else { "FAILED" }));
        }
        self.list.push(Finding { subject, ok, detail });
    }
}

//! `RANDOMKEY`. A small database is listed at one snapshot, and the reply picks from that.
//!
//! In a larger one, the first key after a random cursor would be as likely as the gap before it is wide.
//! So a *probe* takes a random window of cursors and a random rank, and hits only if the window has a
//! key of that rank. That is fair unless a hash tag crowds a window with more keys than there are ranks.

use fastrand::Rng;
use tallyport_model::{
    Blob, Slot,
    key_scan::{Cursor, KeyScan},
    step::{Op, Output},
};

use super::{candidates, list};
use crate::{
    error::Result,
    limits::{
        MAX_SCAN_COUNT,
        random_key::{MAX_LISTED, MAX_PROBES, RANKS, WINDOW_KEYS},
    },
    plan::Plan,
    reply::ReplyFormat,
    resp::Arguments,
};

pub fn compile(_: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let mut random = Rng::with_seed(plan.seed()?);
    let first = candidates(Cursor(0), MAX_LISTED + 1, plan)?;
    let Some(end) = first.next else {
        let listing = Box::new(list(Cursor(0), first, b"*", plan)?);
        return Ok(ReplyFormat::OneOf { listing, seed: random.u64(..) });
    };
    let width = (WINDOW_KEYS * u64::from(end.0) / first.names.len().max(1) as u64).max(1);
    let mut crowded = end.slot();
    for _ in 0..MAX_PROBES {
        let until = random.u64(1..u64::from(Cursor::LIMIT) + width);
        let from = Cursor(until.saturating_sub(width) as u32);
        let KeyScan { mut names, next, .. } = candidates(from, RANKS, plan)?;
        crowded = next.map_or(crowded, Cursor::slot);
        if next.is_some_and(|next| u64::from(next.0) < until) {
            break;
        }
        names.retain(|name| u64::from(Cursor::of(Slot::of(name), name).0) < until);
        let rank = random.usize(..names.len().max(RANKS as usize));
        if let Some(name) = existing(Vec::from_iter(names.into_iter().nth(rank)), plan)?.pop() {
            return Ok(ReplyFormat::Echo(name));
        }
    }
    near(Cursor(u32::from(crowded.0) << 16 | u32::from(random.u16(..))), random, plan)
}

/// One of the first few keys after this place, or failing that after the start.
fn near(place: Cursor, mut random: Rng, plan: &mut Plan) -> Result<ReplyFormat> {
    for start in [place, Cursor(0)] {
        let (mut next, mut count) = (Some(start), RANKS);
        while let Some(from) = next {
            let names;
            KeyScan { names, next, .. } = candidates(from, count, plan)?;
            if let Some(name) = random.choice(existing(names, plan)?) {
                return Ok(ReplyFormat::Echo(name));
            }
            // These were all deleted a moment ago, and many more may have been.
            count = MAX_SCAN_COUNT.min(count * 8);
        }
    }
    Ok(ReplyFormat::Nil)
}

fn existing(mut names: Vec<Blob>, plan: &mut Plan) -> Result<Vec<Blob>> {
    if !names.is_empty() {
        plan.afford(names.len(), names.iter().map(|name| name.len()).sum())?;
        let reads = names.iter().map(|name| (&**name, Op::Exists { field: None }));
        let mut found = plan.consult(reads.collect())?.into_iter();
        names.retain(|_| found.next() == Some(Output::Integer(1)));
    }
    Ok(names)
}

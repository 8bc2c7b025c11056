//! The replies that speak of a whole transaction: `TXN`'s, `OUTCOME`'s and `EXEC`'s, and the errors
//! that are not final.
//!
//! A final reply is made from the stored outcome alone, so it is the same from any node for ever.

use tallyport_model::{
    Blob, codec,
    pubsub::unstamped,
    request::{Answer, Outcome},
    step::{OutputsRef, Reason, StepError, Stop},
};

use crate::{
    error::{Error, Result},
    limits::MAX_CLAUSES,
    reply::{self, ReplyFormat},
    resp::Replies,
};

/// A block's commands take the positions above those of any `TXN`. A stored fault thus says which
/// kind of transaction it ended, which `OUTCOME` must know and could not otherwise tell.
pub const BLOCK_POSITIONS: u32 = MAX_CLAUSES as u32;

const UNFIT: &str = "UNKNOWN a shard's answer does not fit the request";

/// The outcome that an answer holds, or the error to give for want of one.
///
/// No prefix here is one that a stock client retries by itself.
pub fn settled(answer: Answer) -> Result<Outcome> {
    let error = match answer {
        Answer::Final(outcome) => return Ok(outcome),
        Answer::Snapshot { outputs, .. } => {
            return Ok(Outcome::Committed { outputs, memo: Default::default() });
        }
        Answer::IdReused => "IDREUSED this ID belongs to a different transaction",
        Answer::NoOutcome => unreachable!("only PEEK is told so, and it replies nil"),
        Answer::Unavailable => {
            "UNAVAILABLE a shard cannot serve; this request had no effect, so send it again later"
        }
        Answer::DiskFull => {
            "UNAVAILABLE disk full: a shard has no room for writes; this request had no effect, so send it again once space is freed"
        }
        Answer::Expired => {
            "EXPIRED this ID is older than outcomes are kept, and can never be used again"
        }
        Answer::SnapshotLost => {
            "SNAPSHOTLOST a shard no longer holds this snapshot; send SNAPSHOT END and begin again"
        }
        Answer::KeyScan(_)
        | Answer::Pinned(_)
        | Answer::Control(_)
        | Answer::Outages(_)
        | Answer::History(_) => {
            panic!("{answer:?} is no outcome")
        }
        Answer::Overloaded | Answer::Outdated => OVERLOADED,
        Answer::Unknown => {
            "UNKNOWN this request may or may not take effect; if it has an ID, send it again or ask OUTCOME"
        }
    };
    Err(error.into())
}

/// The reply to a command outside any block, from its outputs.
#[inline(always)]
pub fn reply_from(format: &ReplyFormat, outputs: OutputsRef, replies: &mut Replies) -> Result {
    if format.copies_one_output()
        && outputs.len() == 1
        && let Some(text) = outputs.first_string()
    {
        replies.bulk(text);
        return Ok(());
    }
    reply_from_any(format, outputs, replies)
}

#[inline(never)]
fn reply_from_any(format: &ReplyFormat, outputs: OutputsRef, replies: &mut Replies) -> Result {
    if format.width() != outputs.len() {
        return Err(UNFIT.into());
    }
    format.reply(outputs, replies);
    Ok(())
}

/// The same from the first so many of a batch's outputs, which it removes.
#[inline(always)]
pub fn reply_from_first(
    format: &ReplyFormat,
    count: usize,
    outputs: &mut OutputsRef,
    replies: &mut Replies,
) -> Result {
    let mut rest = outputs.iter();
    if count == 1
        && format.copies_one_output()
        && let Some(output) = rest.next()
    {
        *outputs = rest.rest();
        format.reply_with(output, replies);
        return Ok(());
    }
    reply_from(format, outputs.take_first(count), replies)
}

/// The reply to `TXN` and `OUTCOME`. A block's memo has its reply formats, and a `TXN`'s at most a note.
#[inline]
pub fn reply_to_id(outcome: &Outcome, replies: &mut Replies) -> Result {
    match outcome {
        Outcome::Committed { outputs, memo } if outputs.is_empty() && memo.is_empty() => {
            replies.append(b"*2\r\n$9\r\ncommitted\r\n*0\r\n");
            Ok(())
        }
        _ => reply_to_any_id(outcome, replies),
    }
}

#[inline(never)]
fn reply_to_any_id(outcome: &Outcome, replies: &mut Replies) -> Result {
    match outcome {
        Outcome::Committed { outputs, memo }
            if unstamped(memo).is_empty() || note(outcome).is_some() =>
        {
            committed(replies);
            ReplyFormat::Values(outputs.len()).reply(outputs.view(), replies);
        }
        Outcome::Committed { outputs, memo } => {
            let reply_formats = recall(memo, outputs.view())?;
            committed(replies);
            reply_to_each(&reply_formats, outputs.view(), replies);
        }
        Outcome::Aborted(fault) => {
            let (reason, clause) = explain(fault);
            replies.array(3);
            replies.bulk("aborted");
            replies.bulk(reason);
            replies.integer(clause.into());
        }
        Outcome::Stopped(stop) => return reply_to_id(&Outcome::Aborted(stop.fault()), replies),
    }
    Ok(())
}

/// A note follows an empty list of reply formats, which no block that commits can have.
pub fn memo_of_note(text: &[u8]) -> Blob {
    Blob::new(&[&[0], text].concat())
}

/// The note of a `TXN` that has committed with one.
pub fn note(outcome: &Outcome) -> Option<&[u8]> {
    let Outcome::Committed { memo, .. } = outcome else { return None };
    unstamped(memo).strip_prefix(&[0])
}

/// Why a transaction aborted, as clients are told, and the clause or command at fault.
pub fn explain(fault: &StepError) -> (&'static str, u32) {
    let command = command_at_fault(fault);
    let reason = match fault.reason {
        Reason::TooLarge => "toolarge",
        Reason::Watch => "watch",
        Reason::Fenced => "fenced",
        Reason::Error | Reason::NotFloat | Reason::TooLong | Reason::Outdated => "error",
        _ if command.is_some() => "error",
        Reason::Guard => "guard",
        Reason::Overflow => "overflow",
        Reason::NotInteger => "notinteger",
        Reason::WrongType => "wrongtype",
    };
    (reason, command.unwrap_or(fault.position))
}

/// The reply to `EXEC`, for a block whose commands have these reply formats.
pub fn reply_to_exec(
    reply_formats: &[ReplyFormat],
    outcome: &Outcome,
    replies: &mut Replies,
) -> Result {
    let (reason, command) = match outcome {
        Outcome::Aborted(fault) => (fault.reason, command_at_fault(fault)),
        Outcome::Stopped(stop) => {
            return Err(error_of(stop).aborting(command_at_fault(&stop.fault())));
        }
        Outcome::Committed { outputs, memo } if !memo.is_empty() => {
            reply_to_each(&recall(memo, outputs.view())?, outputs.view(), replies);
            return Ok(());
        }
        // The steps of a read fail one by one, but a block fails as a whole.
        Outcome::Committed { outputs, .. } => {
            check_fit(reply_formats, outputs.view())?;
            let mut commands = reply::deal(reply_formats, outputs.view()).zip(1..);
            let failed =
                commands.find_map(|((_, own), n)| Some((reply::failure_among(own)?, Some(n))));
            let Some(failed) = failed else {
                reply_to_each(reply_formats, outputs.view(), replies);
                return Ok(());
            };
            failed
        }
    };
    if reason == Reason::Watch {
        replies.nil_array();
        return Ok(());
    }
    let reply_format = command
        .and_then(|number| reply_formats.get(number as usize - 1))
        .unwrap_or(&ReplyFormat::Ok);
    Err(reply_format.error(reason).aborting(command))
}

/// The error with which a script stopped its transaction.
pub fn error_of(stop: &Stop) -> Error {
    Error::Raised(String::from_utf8_lossy(&stop.text).into_owned())
}

/// Which command of a block is at fault, counted from 1.
fn command_at_fault(fault: &StepError) -> Option<u32> {
    fault.position.checked_sub(BLOCK_POSITIONS).filter(|&number| number > 0)
}

fn recall(memo: &[u8], outputs: OutputsRef) -> Result<Vec<ReplyFormat>> {
    // This must not pass for a refusal: the transaction did commit.
    let reply_formats: Vec<_> = codec::decode(unstamped(memo))
        .map_err(|_| "UNKNOWN this node is too old to read the ID's outcome; ask another")?;
    check_fit(&reply_formats, outputs)?;
    Ok(reply_formats)
}

/// Outputs come from another node, so they are counted before they are dealt.
#[inline(always)]
pub fn check_fit(reply_formats: &[ReplyFormat], outputs: OutputsRef) -> Result {
    let width = reply_formats.iter().map(ReplyFormat::width).fold(0, usize::saturating_add);
    if width != outputs.len() {
        return Err(UNFIT.into());
    }
    Ok(())
}

fn committed(replies: &mut Replies) {
    replies.append(b"*2\r\n$9\r\ncommitted\r\n");
}

fn reply_to_each(reply_formats: &[ReplyFormat], outputs: OutputsRef, replies: &mut Replies) {
    replies.array(reply_formats.len());
    reply::deal(reply_formats, outputs)
        .for_each(|(reply_format, own)| reply_format.reply(own, replies));
}

pub const OVERLOADED: &str = "OVERLOADED this request had no effect; back off and send it again";

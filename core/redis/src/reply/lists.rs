//! The replies of the commands on lists. Each is made from one output.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    collections::{MAX_REMOVED, MAX_ROWS},
    step::{Output, Reason},
};

use super::{ReplyFormat, list, pairs, value};
use crate::{error::Error, resp::Replies};

/// Receipts name these by number, so new ones go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListReply {
    Ok,
    /// The output, as it is.
    Value,
    /// The first element, or nil.
    Element,
    /// All of them, or nil if there was no list.
    Elements,
    /// This key and the first element, or nil.
    KeyAndElement(Blob),
    /// This key and all of them, or nil.
    KeyAndElements(Blob),
    /// The first index, or nil.
    Index,
    Indexes,
}

impl ListReply {
    pub fn reply(&self, output: &Output, replies: &mut Replies) {
        let mut elements = pairs(output).map(|(element, _)| element);
        match self {
            ListReply::Ok => replies.ok(),
            ListReply::Value => value(output.view(), replies),
            ListReply::Element => replies.bulk_or_nil(elements.next()),
            ListReply::Index => match elements.find_map(tallyport_model::integer) {
                Some(index) => replies.integer(index),
                None => replies.nil(),
            },
            ListReply::Indexes => {
                let indexes: Vec<_> = elements.filter_map(tallyport_model::integer).collect();
                replies.array(indexes.len());
                indexes.into_iter().for_each(|index| replies.integer(index));
            }
            _ if *output == Output::Nil => replies.nil_array(),
            ListReply::Elements => list(elements, replies),
            ListReply::KeyAndElement(key) => list([&**key].into_iter().chain(elements), replies),
            ListReply::KeyAndElements(key) => {
                replies.array(2);
                replies.bulk(&**key);
                list(elements, replies);
            }
        }
    }

    pub fn error(reason: Reason) -> Error {
        let general = ReplyFormat::Ok.error(reason);
        match reason {
            Reason::Overflow => "ERR index out of range".into(),
            Reason::TooLarge => format!(
                "{}; or a command on a list reads and writes over {MAX_ROWS} elements, or both \
                 trims and leaves over {MAX_REMOVED}",
                general.into_text()
            )
            .into(),
            _ => general,
        }
    }
}

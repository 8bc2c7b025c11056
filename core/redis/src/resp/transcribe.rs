//! Writes a script's reply, which is kept in RESP3, in the connection's version of RESP.

use tallyport_model::step::ReplyToken;

use super::{Protocol, Replies};

impl Replies {
    pub fn transcribe(&mut self, mut reply: &[u8]) {
        // It comes from another node or from a backup, and must not pass for several replies.
        if !ReplyToken::is_one_reply(reply) {
            return self.error("UNKNOWN a script's stored reply is malformed");
        }
        if self.protocol == Protocol::Resp3 {
            return self.append(reply);
        }
        let mut rest = reply;
        while let Some(token) = ReplyToken::take(&mut rest) {
            match token {
                ReplyToken::Nil => self.nil(),
                ReplyToken::Boolean(truth) => self.integer(truth.into()),
                ReplyToken::Double(text)
                | ReplyToken::BigNumber(text)
                | ReplyToken::Verbatim(_, text) => self.bulk(text),
                ReplyToken::Set(items) => self.set(items),
                ReplyToken::Map(pairs) => self.map(pairs),
                _ => self.append(&reply[..reply.len() - rest.len()]),
            }
            reply = rest;
        }
    }
}

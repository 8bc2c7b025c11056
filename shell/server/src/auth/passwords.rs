//! Passwords: Argon2id hashes to store, and a cache of the passwords already verified.
//!
//! A hash takes tens of milliseconds by design, and a game server opens hundreds of connections at
//! once. So a password that has matched is remembered, as a digest under a key that dies with the
//! process, and is recognised from then on in about a microsecond.
//!
//! A guesser would learn as quickly that a guess is right, without waiting for the wrong ones. So each
//! address may miss the cache only so often, and beyond that all its passwords are hashed.

use std::{
    collections::HashMap,
    hash::BuildHasher,
    net::IpAddr,
    sync::{LazyLock, Mutex, RwLock},
    time::{Duration, Instant},
};

use argon2::{
    Argon2,
    password_hash::{PasswordHasher, PasswordVerifier, phc::PasswordHash},
};
use aws_lc_rs::{hmac, rand};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use tallyport_model::ProcessSeed;
use tallyport_redis::{
    Hasher, Password,
    limits::{MAX_PASSWORDS, MAX_USERS},
};

/// How every hash begins: 19 MiB and two passes. No other cost is accepted from a client.
const SCHEME: &str = "$argon2id$v=19$m=19456,t=2,p=1$";
/// With this many cached, most belong to passwords that are gone, and the cache is cleared.
const MAX_CACHED: usize = 2 * MAX_USERS * MAX_PASSWORDS;

/// An address may miss the cache once in this time, which is a few times the rate of hashing, and
/// may save up so many misses.
const MISS_INTERVAL: Duration = Duration::from_millis(5);
const MISS_BURST: u32 = 1024;
/// Addresses share this many budgets, which bounds both the memory and the guesses of them all.
const BUDGETS: u64 = 256;

/// Hashes passwords with Argon2id.
pub struct Argon;

impl Hasher for Argon {
    fn hash(&self, password: &Password) -> String {
        Argon2::default().hash_password(&password.0).expect("the system has entropy").to_string()
    }

    fn verify(&self, password: &Password, hash: &str) -> bool {
        PasswordHash::new(hash)
            .is_ok_and(|hash| Argon2::default().verify_password(&password.0, &hash).is_ok())
    }

    fn is_hash(&self, text: &str) -> bool {
        text.starts_with(SCHEME)
            && PasswordHash::new(text).is_ok_and(|parsed| parsed.hash.is_some())
    }
}

/// Returns a random password, and its hash.
pub fn new_password() -> (String, String) {
    let password = random_password();
    let hash = Argon.hash(&Password(password.as_bytes().into()));
    (password, hash)
}

pub(super) fn random_password() -> String {
    BASE64_URL_SAFE_NO_PAD.encode(entropy::<24>())
}

fn entropy<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    rand::fill(&mut bytes).expect("the system has entropy");
    bytes
}

/// The passwords that have matched.
#[derive(Default)]
pub struct PasswordCache {
    /// For each hash that a password has matched, that password's digest.
    digests: RwLock<HashMap<String, hmac::Tag>>,
    /// For each budget, when its misses so far will have been paid for.
    paid_at: Mutex<HashMap<u64, Instant>>,
}

/// What the cache says to a login.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The password has matched this hash before.
    Hit(String),
    Miss,
    /// The address has missed too often, so the cache must tell it nothing.
    Withheld,
}

static KEY: LazyLock<hmac::Key> =
    LazyLock::new(|| hmac::Key::new(hmac::HMAC_SHA256, &entropy::<32>()));

impl PasswordCache {
    /// Like [`lookup`](Self::lookup), but within the budget of the address that asks.
    pub fn lookup_for(
        &self,
        from: IpAddr,
        password: &Password,
        hashes: &[String],
        now: Instant,
    ) -> Lookup {
        // One machine may have a whole IPv6 network to itself.
        let budget = match from.to_canonical() {
            IpAddr::V4(address) => ProcessSeed.hash_one(address),
            IpAddr::V6(address) => ProcessSeed.hash_one(address.to_bits() >> 64),
        };
        let mut budgets = self.paid_at.lock().expect("a panic stops the node");
        let paid_at = budgets.entry(budget % BUDGETS).or_insert(now);
        if *paid_at >= now + MISS_INTERVAL * MISS_BURST {
            return Lookup::Withheld;
        }
        let Some(hash) = self.lookup(password, hashes) else {
            // The first logins of a large pool all miss, and learn nothing by it.
            let digests = self.digests.read().expect("a panic stops the node");
            if hashes.iter().any(|hash| digests.contains_key(hash)) {
                *paid_at = now.max(*paid_at) + MISS_INTERVAL;
            }
            return Lookup::Miss;
        };
        Lookup::Hit(hash)
    }

    /// Returns the hash that this password has matched before, in about a microsecond.
    pub fn lookup(&self, password: &Password, hashes: &[String]) -> Option<String> {
        let verified = self.digests.read().expect("a panic stops the node");
        let fits = |tag: &hmac::Tag| hmac::verify(&KEY, &password.0, tag.as_ref()).is_ok();
        hashes.iter().find(|hash| verified.get(*hash).is_some_and(fits)).cloned()
    }

    /// Returns the hash that this password matches. It is slow even with no hashes to try, so that
    /// its timing does not reveal whether a user exists.
    pub fn verify_and_cache(&self, password: &Password, hashes: Vec<String>) -> Option<String> {
        if hashes.is_empty() {
            Argon.hash(password);
        }
        let hash = hashes.into_iter().find(|hash| Argon.verify(password, hash))?;
        let tag = hmac::sign(&KEY, &password.0);
        let mut verified = self.digests.write().expect("a panic stops the node");
        if verified.len() >= MAX_CACHED {
            verified.clear();
        }
        verified.insert(hash.clone(), tag);
        Some(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_keeps_guessing_is_not_told_by_the_cache_when_it_is_right() {
        let [right, wrong] = ["sesame", "guess"].map(|text| Password(text.as_bytes().into()));
        let (cache, hashes, now) = (PasswordCache::default(), [Argon.hash(&right)], Instant::now());
        let hit = Lookup::Hit(cache.verify_and_cache(&right, hashes.to_vec()).unwrap());
        let [guesser, shop] = [1, 2].map(|last| IpAddr::from([10, 0, 0, last]));
        for _ in 0..MISS_BURST {
            assert_eq!(cache.lookup_for(guesser, &wrong, &hashes, now), Lookup::Miss);
        }
        assert_eq!(cache.lookup_for(guesser, &right, &hashes, now), Lookup::Withheld);
        assert_eq!(cache.lookup_for(shop, &right, &hashes, now), hit);
        assert_eq!(cache.lookup_for(guesser, &right, &hashes, now + MISS_INTERVAL), hit);
    }
}

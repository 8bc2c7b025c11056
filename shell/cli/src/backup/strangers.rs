//! What strangers may do on a restored cluster: only what both its operator and the backup allow.
//!
//! Strangers are the user `default` while it needs no password. Rules are as `ACL LIST` has them.

use tallyport_redis::{Pattern, limits::MAX_PATTERNS};

/// The rules that `default` has in a new cluster that is not secure.
pub const OPEN: &str = "on nopass ~* +@all";
const LETS_IN: &str = "on nopass ";
const LOW_PRIORITY: &str = "priority=low";
const RATE: &str = "rate=";
const RIGHTS: [&str; 3] = ["+@read", "+@write", "+@admin"];

/// Whether a `default` with these rules lets strangers in.
pub fn lets_in(rules: &str) -> bool {
    rules.starts_with(LETS_IN)
}

/// Whether these rules have a password.
pub fn has_password(rules: &str) -> bool {
    rules.split(' ').any(|word| word.starts_with('#'))
}

/// The rules for `default`, given the backup's, those that the cluster's operator last chose, and those in
/// force. Empty rules stand for no such user. `were_backed_up` says whether a backup has had those in force.
pub fn rules_for_default(
    backup: &str,
    chosen: &str,
    in_force: &str,
    were_backed_up: bool,
) -> String {
    match (lets_in(backup), lets_in(chosen)) {
        (true, true) => common_rules(backup, chosen),
        (true, false) if in_force == chosen && !were_backed_up || in_force.is_empty() => {
            in_force.into()
        }
        // The backup has dropped the passwords in force, which an earlier one had.
        (true, false) => backup.replacen(LETS_IN, "off ", 1),
        (false, _) if chosen == OPEN || chosen == backup => backup.into(),
        // Switching it on must not let strangers in.
        (false, _) => backup.replacen("off nopass ", "off ", 1),
    }
}

/// Rules that give nothing that either lacks, under the tighter of their caps.
fn common_rules(one: &str, other: &str) -> String {
    let words = || one.split(' ').chain(other.split(' '));
    let rate = words().filter_map(|it| it.strip_prefix(RATE)?.parse::<u32>().ok()).min();
    let common = common_grants(one, other);
    let grants = common.split(' ').filter(|&it| it != LOW_PRIORITY && !it.starts_with(RATE));
    let rules = grants.chain(words().find(|&it| it == LOW_PRIORITY)).map(String::from);
    Vec::from_iter(rules.chain(rate.map(|it| format!("{RATE}{it}")))).join(" ")
}

/// Two patterns that merely overlap leave nothing.
fn common_grants(one: &str, other: &str) -> String {
    let (ours, theirs) = (grants(one), grants(other));
    let is_in = |held: &[Grant], grant: &Grant| held.iter().any(|it| it.covers(grant));
    if ours.iter().all(|it| is_in(&theirs, it)) {
        return one.into();
    } else if theirs.iter().all(|it| is_in(&ours, it)) {
        return other.into();
    }
    let is_common = |grant: &Grant| is_in(&ours, grant) && is_in(&theirs, grant);
    let mut words = vec!["resetchannels".to_owned()];
    for grant in ours.iter().chain(&theirs).filter(|it| is_common(it)) {
        let Grant::Names { reach, glob } = *grant else { continue };
        let is_both = ["%R~", "%W~"].iter().all(|reach| is_common(&Grant::Names { reach, glob }));
        let word = format!("{}{glob}", if is_both && reach != "&" { "~" } else { reach });
        if !words.contains(&word) {
            words.push(word);
        }
    }
    words.truncate(MAX_PATTERNS);
    match RIGHTS.into_iter().filter(|it| is_common(&Grant::Right(it))).collect::<Vec<_>>() {
        rights if rights == RIGHTS => words.push("+@all".into()),
        rights => words.extend(["-@all"].into_iter().chain(rights).map(String::from)),
    }
    format!("{LETS_IN}{}", words.join(" "))
}

#[derive(PartialEq)]
enum Grant<'a> {
    Right(&'a str),
    /// Reading keys, writing keys or using channels, by the prefix of its rule.
    Names {
        reach: &'static str,
        glob: &'a str,
    },
}

impl Grant<'_> {
    /// Whether this surely gives all that the other does.
    fn covers(&self, other: &Grant) -> bool {
        match (self, other) {
            _ if self == other => true,
            (Grant::Names { reach, glob }, Grant::Names { reach: wanted, glob: inner }) => {
                // A wildcard of the inner pattern can be matched as text, unless a `?` would take a `*`.
                reach == wanted
                    && !(glob.contains('?') && inner.contains('*'))
                    && Pattern::new(glob.as_bytes()).is_ok_and(|it| it.matches(inner.as_bytes()))
            }
            _ => false,
        }
    }
}

/// What the rules give, with what they imply.
fn grants(rules: &str) -> Vec<Grant<'_>> {
    let mut grants = Vec::new();
    for word in rules.split(' ') {
        let rights = RIGHTS.into_iter().filter(|&right| word == right || word == "+@all");
        grants.extend(rights.map(Grant::Right));
        for reach in ["%R~", "%W~", "&"] {
            let glob = word.strip_prefix(reach).or(word.strip_prefix('~').filter(|_| reach != "&"));
            grants.extend(glob.map(|glob| Grant::Names { reach, glob }));
        }
    }
    let names_channels = rules.split(' ').any(|it| it.starts_with('&') || it == "resetchannels");
    if grants.contains(&Grant::Right("+@admin")) && !names_channels {
        grants.push(Grant::Names { reach: "&", glob: "*" });
    }
    grants
}

#[cfg(test)]
mod tests {
    use super::*;

    fn common(backup: &str, chosen: &str) -> String {
        let [backup, chosen] = [backup, chosen].map(|it| format!("{LETS_IN}{it}"));
        rules_for_default(&backup, &chosen, &chosen, false).replacen(LETS_IN, "", 1)
    }

    #[test]
    fn the_narrower_rules_hold_whoever_chose_them() {
        for [narrow, wide] in [
            ["~* -@all +@read", "~* -@all +@read +@write"],
            ["%R~shop:a* -@all +@read", "~shop:* +@all"],
            ["%W~a -@all +@write", "~a -@all +@write"],
            ["~a &news +@all", "~a +@all"],
            ["~* resetchannels +@all", "~* &a~b +@all"],
            ["~wallet:{ann} &news:eu +@all", "~wallet:{*} &news:* +@all"],
            ["~a?b +@all", "%R~a*b %W~* +@all"],
        ] {
            assert_eq!([common(narrow, wide), common(wide, narrow)], [narrow; 2]);
        }
    }

    #[test]
    fn rules_that_each_give_something_more_leave_what_both_give() {
        assert_eq!(
            common("~wallet:* ~price:* &* -@all +@read", "~wallet:eu:* %R~* &news +@all"),
            "resetchannels %R~wallet:* %R~price:* ~wallet:eu:* &news -@all +@read"
        );
        assert_eq!(common("~a* +@all", "~*b &x +@all"), "resetchannels &x +@all");
    }

    #[test]
    fn the_tighter_caps_hold_whoever_chose_them() {
        for [one, other, both] in [
            ["~* +@all", "~* +@all priority=low rate=100", "~* +@all priority=low rate=100"],
            ["~a +@all rate=90", "~* +@all priority=low rate=100", "~a +@all priority=low rate=90"],
            ["~a +@all rate=900", "~b +@all rate=100", "resetchannels &* +@all rate=100"],
        ] {
            assert_eq!([common(one, other), common(other, one)], [both; 2]);
        }
    }

    #[test]
    fn no_backup_lets_in_strangers_whom_the_operator_has_shut_out() {
        let off = "off nopass ~* +@all";
        for shut in ["", off, "on #hash ~* +@all"] {
            assert_eq!(rules_for_default(OPEN, shut, shut, false), shut);
            assert_eq!(rules_for_default(shut, OPEN, OPEN, false), shut);
        }
        assert_eq!(rules_for_default(off, "", "", false), "off ~* +@all");
    }
}

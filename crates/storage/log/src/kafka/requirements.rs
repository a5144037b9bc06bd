//! What the promises need of the brokers and of the log's topics. See docs/operating/kafka.md.

use crate::{Durability, MAX_ENTRY_BYTES};

pub const REPLICAS: usize = 3;
/// No producer needs a topic to take larger messages than this.
pub const MAX_MESSAGE_BYTES: usize = MAX_ENTRY_BYTES + (1 << 20);
pub const MESSAGE_LIMIT: &str = "max.message.bytes";
/// The guard adds this to each description of a log's topic: see `TopicSettings.java`.
const GUARDED: &str = "skewproof.guarded";

type Setting = (&'static str, &'static str);

/// A topic setting, what goes wrong without it, and which other values are as good.
#[derive(Clone, Copy)]
struct Requirement {
    name: &'static str,
    value: &'static str,
    otherwise: &'static str,
    or_more: bool,
}

impl Requirement {
    const fn exactly(name: &'static str, value: &'static str, otherwise: &'static str) -> Self {
        Self {
            name,
            value,
            otherwise,
            or_more: false,
        }
    }

    const fn at_least(name: &'static str, value: &'static str, otherwise: &'static str) -> Self {
        Self {
            or_more: true,
            ..Self::exactly(name, value, otherwise)
        }
    }

    fn is_met_by(&self, found: &str) -> bool {
        match (found.parse::<i64>(), self.value.parse::<i64>()) {
            (Ok(found), Ok(least)) if self.or_more => found >= least,
            _ => found == self.value,
        }
    }
}

/// Every service lets a topic's owner choose these.
#[rustfmt::skip]
const KEEPING: [Requirement; 3] = [
    Requirement::exactly("cleanup.policy", "delete", "compaction leaves gaps"),
    Requirement::exactly("retention.ms", "-1", "entries still needed are deleted by age"),
    Requirement::exactly("retention.bytes", "-1", "entries still needed are deleted by size"),
];

/// A service that replicates in a way of its own may lack these.
#[rustfmt::skip]
const REPLICATION: [Requirement; 2] = [
    Requirement::at_least("min.insync.replicas", "2", "one disk may hold the only copy"),
    Requirement::exactly("unclean.leader.election.enable", "false", "a stale copy may take over"),
];

/// The guard knows a log's topics by these.
#[rustfmt::skip]
const WITH_GUARD: [Requirement; 2] = [
    Requirement::exactly("flush.messages", "1", "a power loss erases acknowledged entries"),
    Requirement::at_least(MESSAGE_LIMIT, "34603008", "the largest entries are refused"),
];

const SMALL_MESSAGES: Requirement = Requirement::at_least(
    MESSAGE_LIMIT,
    "1000000",
    "the pieces of large entries are refused",
);

/// Otherwise brokers refuse a producer whose clock is ahead.
const BROKERS_TIME: Setting = ("message.timestamp.type", "LogAppendTime");
/// Trimming frees whole segments, and a broker checks each last one after a crash.
const SMALL_SEGMENTS: [Setting; 2] = [
    ("segment.bytes", "67108864"),
    ("file.delete.delay.ms", "1000"),
];

/// The settings to give a new topic. If the brokers refuse one list, the next is worth trying.
pub fn for_new_topic(durability: Durability) -> Vec<Vec<Setting>> {
    let asking = |required: &[Requirement], preferred: &[Setting]| {
        let required = KEEPING.iter().chain(required).map(|it| (it.name, it.value));
        Vec::from_iter(
            required
                .chain([BROKERS_TIME])
                .chain(preferred.iter().copied()),
        )
    };
    let all = asking(&[REPLICATION, WITH_GUARD].concat(), &SMALL_SEGMENTS);
    match durability {
        Durability::Guarded => vec![all],
        Durability::Declared => vec![all, asking(&REPLICATION[..1], &[]), asking(&[], &[])],
    }
}

/// What is wrong with a topic, given a way to look up its settings.
pub fn faults<'a>(
    durability: Durability,
    setting: impl Fn(&str) -> Option<&'a str>,
) -> Vec<String> {
    let required = match durability {
        Durability::Guarded if setting(GUARDED).is_none() => {
            let fault = "its broker runs without Skewproof's guard, or with that of an earlier release, \
                and plain Kafka can lose acknowledged records. Start every broker with this release's \
                scripts/kafka, or vouch for the brokers with --kafka-durable";
            return vec![fault.into()];
        }
        Durability::Guarded => [REPLICATION, WITH_GUARD].concat(),
        Durability::Declared => {
            let known = REPLICATION
                .into_iter()
                .filter(|it| setting(it.name).is_some());
            known.chain([SMALL_MESSAGES]).collect()
        }
    };
    let fault = |required: Requirement| {
        let Requirement {
            name,
            value,
            otherwise,
            ..
        } = required;
        let found = setting(name).unwrap_or("unset");
        (!required.is_met_by(found))
            .then(|| format!("{name} is {found} and must be {value}, or {otherwise}"))
    };
    required
        .into_iter()
        .chain(KEEPING)
        .filter_map(fault)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn faults_of(durability: Durability, settings: &[Setting]) -> String {
        let setting = |name: &str| Some(settings.iter().rfind(|it| it.0 == name)?.1);
        faults(durability, setting).join("; ")
    }

    #[test]
    fn topics_take_whatever_producers_may_send() {
        let limit = WITH_GUARD.iter().find(|it| it.name == MESSAGE_LIMIT);
        assert_eq!(limit.unwrap().value, MAX_MESSAGE_BYTES.to_string());
    }

    #[test]
    fn a_declaration_excuses_a_setting_that_is_absent_but_not_one_that_is_weak() {
        let mut settings = for_new_topic(Durability::Declared).pop().unwrap();
        settings.push((MESSAGE_LIMIT, "1048576"));
        assert_eq!(faults_of(Durability::Declared, &settings), "");
        assert!(faults_of(Durability::Guarded, &settings).contains("--kafka-durable"));
        for weak in [
            ("min.insync.replicas", "1"),
            ("retention.ms", "1000"),
            (MESSAGE_LIMIT, "65536"),
        ] {
            let weakened = [&settings[..], &[weak]].concat();
            assert!(faults_of(Durability::Declared, &weakened).starts_with(weak.0));
        }
    }
}

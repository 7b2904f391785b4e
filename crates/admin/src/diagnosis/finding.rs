//! One thing that is wrong with a lab: what, since when, and what to do.

use std::time::{Duration, SystemTime};

use directory::{Cause, unix_time};
use serde::Serialize;
use time::UtcDateTime;
use time::format_description::well_known::Rfc3339;

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub cause: Cause,
    /// Nothing if it concerns the whole lab.
    pub node: Option<String>,
    pub what: String,
    /// In UTC, if anybody knows.
    pub since: Option<String>,
    /// How long ago that was.
    pub for_seconds: Option<u64>,
    pub advice: String,
}

impl Finding {
    pub(crate) fn new(cause: Cause, what: impl Into<String>) -> Finding {
        let (what, advice) = (what.into(), advice(cause).to_owned());
        Finding { cause, node: None, what, since: None, for_seconds: None, advice }
    }

    pub(crate) fn at(self, node: &str) -> Finding {
        Finding { node: Some(node.to_owned()), ..self }
    }

    pub(crate) fn lasting(self, age: Duration) -> Finding {
        let since = unix_time(SystemTime::now()).saturating_sub_unsigned(age.as_secs());
        Finding { since: Some(date(since)), for_seconds: Some(age.as_secs()), ..self }
    }

    /// Whether it says that the directory gets no reports from a node.
    pub(crate) fn is_of_silence(&self) -> bool {
        use Cause::{Crashed, Frozen, NoDirectory, Silent, Stopped, Unheard};
        matches!(self.cause, Stopped | Crashed | Frozen | Silent | Unheard | NoDirectory)
    }

    pub(crate) fn advising(self, advice: impl Into<String>) -> Finding {
        Finding { advice: advice.into(), ..self }
    }
}

pub(crate) fn date(unix_time: i64) -> String {
    let time = UtcDateTime::from_unix_timestamp(unix_time).ok();
    time.and_then(|time| time.format(&Rfc3339).ok()).unwrap_or_else(|| "an unknown time".to_owned())
}

/// A length of time, in the unit that a person would use.
pub fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} hours", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

/// Both the mesh's administrator and the lab's operator read these.
pub(super) fn advice(cause: Cause) -> &'static str {
    match cause {
        Cause::Left => "Nothing. To take part again, the lab needs an invitation under a new name.",
        Cause::Revoked => {
            "The administrator must write a new invitation. If only a node was revoked, the lab \
             then runs `spectramesh join` on its old --dir. A revoked lab needs a new name."
        }
        Cause::Suspended => "`spectramesh admin reinstate-lab` ends the suspension.",
        Cause::Configuration => {
            "Correct the node's file, and run this command as the user that runs the node."
        }
        Cause::Certificate => {
            "While a certificate lasts, its node renews it as soon as the administrator runs \
             `spectramesh admin serve`. One that has ended or is wrong needs `admin invite --replace`, \
             after which the lab runs `spectramesh join` on its old --dir and restarts the node."
        }
        Cause::Clock => "Set the clock of the lab's machine, as with `timedatectl set-ntp true`.",
        Cause::Proxy => {
            "Check HTTPS_PROXY and NO_PROXY, which must be the same here as in the node's service."
        }
        Cause::Address => {
            "Compare the addresses in the node's file with the administrator's. If they are right, \
             a firewall is in the way or those machines are down, which looks the same from here. \
             If the only way out is a proxy, set HTTPS_PROXY."
        }
        Cause::Stopped => {
            "Start the node on the lab's machine. If it does not stay up, its log says why."
        }
        Cause::Crashed => {
            "On the lab's machine, read the end of the node's log, look for a lack of memory with \
             `journalctl -k`, run `spectramesh lab doctor`, and start the node."
        }
        Cause::Frozen => {
            "On the lab's machine, see whether the process was paused, swaps or waits for a disk. \
             Then restart it, which loses nothing."
        }
        Cause::Silent | Cause::Unheard | Cause::NoLeaf | Cause::NoDirectory | Cause::Other => {
            "Run `spectramesh lab doctor` on the lab's machine, which can tell more."
        }
        Cause::Outdated => {
            "Install the mesh's release on the lab's machine, and restart the node. Its data stays."
        }
        Cause::Damaged => {
            "At the lab, `spectramesh lab deposits` names the files to deposit again. If no copy of \
             one is left, the administrator gives it up with `spectramesh admin retire`. After a \
             restore, the lab's `/healthz` says whether it needs `spectramesh lab settle`."
        }
        Cause::Handover => {
            "Stop the old machine, and run `spectramesh lab settle --old-machine-is-stopped` at this \
             node. From level 17 on, the wait also ends once that machine is revoked, and every \
             gateway has heard so or is revoked itself."
        }
        Cause::DiskHangs | Cause::DiskFails | Cause::PolicyUnsaved => {
            "Check the node's disk, and that the node may write to its folders."
        }
        Cause::Stuck => {
            "`spectramesh lab doctor` on the lab's machine says what is in the way. Usually the \
             lab's other node is down, or the disk or the memory is full. Once that is mended, this \
             stays until the first missing deposit is back."
        }
        Cause::Behind => {
            "Wait, since the node catches up by itself. If it takes more than a few minutes, run \
             `spectramesh lab doctor` on the lab's machine."
        }
        Cause::NoPath => {
            "If it lasts, the fault is not the lab's. The administrator should look at the \
             gateways and aggregators in `spectramesh status`, and at the firewalls between them."
        }
        Cause::Slow => {
            "Ask again in ten seconds, since a node that has just frozen reads the same. If it \
             lasts, check the load on the lab's machine, on its link and on its leaves."
        }
        Cause::Invalid => {
            "Have the lab check its release and its machine's memory. Meanwhile the administrator \
             can leave it out with `spectramesh admin suspend-lab`."
        }
        Cause::Overloaded => "Give the lab more cores, a faster link or a second node.",
        Cause::DiskFull => "Make room on the disk of the node's `data_dir`. Searches go on.",
        Cause::MemoryFull => {
            "Add memory, or raise `memory_mb` or the container's limit. Searches go on."
        }
        Cause::NoPeer => "Start the lab's other nodes, or correct `peers` in this node's file.",
        Cause::MissingPeer => {
            "Start the lab's other nodes, if only on an empty disk. Take one that is gone for good \
             out of `peers` in the others' files, and restart those in turn."
        }
        Cause::LostContexts => {
            "Start the lab's other nodes, or give the contexts again with `spectramesh lab context`. \
             The node's `/healthz` names the deposits."
        }
        Cause::HalfReplaced => {
            "The lab's curator should compare the two in `spectramesh lab deposits`, and then repeat \
             the `deposit --replace`, or withdraw the one that is not wanted. Withdrawing a deposit \
             once more erases its unfinished replacement."
        }
        Cause::OneLeaf => {
            "The administrator should start the leaves that are down. If all run, check the lab's \
             firewall, and `leaves` and `allowed_leaves` in its file."
        }
    }
}

//! What limits this process's memory. Only Linux says, and elsewhere only the setting counts.

use std::fs;
use std::path::Path;

/// Control groups of version 2 and of version 1: the controller in `/proc/self/cgroup`, the files
/// with a limit, and the fields of `memory.stat` that count what the kernel cannot simply drop.
const CONTROL_GROUPS: [(&str, &[&str], [&str; 2]); 2] = [
    ("", &["memory.max", "memory.high"], ["anon", "shmem"]),
    ("memory", &["memory.limit_in_bytes"], ["total_rss", "total_shmem"]),
];
/// A line of `/proc/self/limits`, the line of `/proc/self/status` that it bounds, and its name.
const PROCESS_LIMITS: [(&str, &str, &str); 3] = [
    ("Max data size", "VmData:", "`ulimit -d`"),
    ("Max address space", "VmSize:", "`ulimit -v`"),
    // Linux ignores this one, but the schedulers of computing centres set it, and kill by it.
    ("Max resident set", "RssAnon:", "`ulimit -m`"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    /// Completes "the 8 GB of ...".
    pub source: &'static str,
    pub bytes: u64,
    /// By all the processes that share the limit.
    pub used: u64,
}

/// `root` holds `proc` and `sys`. A `setting` replaces the machine's memory, and none of the limits
/// that the system enforces. The `index` stands for the process where its size is not known.
pub fn read(root: &Path, setting: Option<u64>, index: u64) -> Vec<Limit> {
    let [status, of_process, machine, groups] =
        ["self/status", "self/limits", "meminfo", "self/cgroup"]
            .map(|name| text(&root.join("proc").join(name)));
    let kibibytes = |text: &str, name: &str| Some(field(text, name)? << 10);
    let total = kibibytes(&machine, "MemTotal:");
    let mut limits = Vec::from_iter(match setting {
        Some(bytes) => {
            let used = kibibytes(&status, "RssAnon:").unwrap_or(index)
                + kibibytes(&status, "RssShmem:").unwrap_or(0);
            Some(Limit { source: "the setting `memory_mb`", bytes, used })
        }
        None => total.zip(kibibytes(&machine, "MemAvailable:")).map(|(bytes, free)| Limit {
            source: "its machine",
            bytes,
            used: bytes.saturating_sub(free),
        }),
    });
    limits.extend(PROCESS_LIMITS.iter().filter_map(|&(limit, used, source)| {
        Some(Limit { source, bytes: field(&of_process, limit)?, used: kibibytes(&status, used)? })
    }));
    for (controller, files, [private, shared]) in CONTROL_GROUPS {
        let Some(own) = own_group(&groups, controller) else { continue };
        // A container may see its own group at the top, under whatever name the host has for it.
        limits.extend(own.ancestors().filter_map(|group| {
            let folder = root.join("sys/fs/cgroup").join(controller).join(group);
            let bytes =
                files.iter().filter_map(|file| text(&folder.join(file)).trim().parse().ok());
            let bytes = bytes.min().filter(|&bytes| total.is_none_or(|total| bytes < total))?;
            let stat = text(&folder.join("memory.stat"));
            let used = field(&stat, private).unwrap_or(index) + field(&stat, shared).unwrap_or(0);
            Some(Limit { source: "its container or service", bytes, used })
        }));
    }
    limits
}

fn own_group<'a>(groups: &'a str, controller: &str) -> Option<&'a Path> {
    groups.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        controllers.split(',').any(|one| one == controller).then(|| Path::new(path))
    })
}

/// Empty if there is no such file.
fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// The number after `name`, at the start of a line.
fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// (bytes, used) of each limit on a machine of 8,000 KiB that also has these files.
    fn limits_with(setting: Option<u64>, files: &[(&str, &str)]) -> Vec<(u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        let usual = [
            ("proc/meminfo", "MemTotal:  8000 kB\nMemFree: 1 kB\nMemAvailable:  7000 kB\n"),
            ("proc/self/status", "VmSize:\t 30 kB\nRssAnon:\t 10 kB\nVmData:\t 20 kB\n"),
        ];
        for (name, text) in usual.iter().chain(files) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, text))
                .unwrap();
        }
        read(root.path(), setting, 5).iter().map(|limit| (limit.bytes, limit.used)).collect()
    }

    const MACHINE: (u64, u64) = (8000 << 10, 1000 << 10);

    #[test]
    fn a_service_has_the_limits_of_its_own_group_and_of_those_above() {
        let files = [
            ("proc/self/cgroup", "0::/system.slice/lab.service\n"),
            ("sys/fs/cgroup/system.slice/lab.service/memory.max", "max\n"),
            ("sys/fs/cgroup/system.slice/lab.service/memory.high", "4000\n"),
            (
                "sys/fs/cgroup/system.slice/lab.service/memory.stat",
                "anon_thp 1\nanon 300\nfile 9\n",
            ),
            ("sys/fs/cgroup/system.slice/memory.max", "6000\n"),
            ("sys/fs/cgroup/system.slice/memory.stat", "anon 700\n"),
        ];
        assert_eq!(limits_with(None, &files), [MACHINE, (4000, 300), (6000, 700)]);
    }

    #[test]
    fn a_container_of_version_1_finds_its_limit_at_the_top_unless_it_has_none() {
        let with = |limit| {
            let groups = ("proc/self/cgroup", "5:cpu,cpuacct:/\n4:memory:/docker/ab12\n0::/\n");
            let stat = ("sys/fs/cgroup/memory/memory.stat", "total_rss_huge 0\ntotal_rss 300\n");
            limits_with(
                None,
                &[groups, stat, ("sys/fs/cgroup/memory/memory.limit_in_bytes", limit)],
            )
        };
        assert_eq!(with("4000\n"), [MACHINE, (4000, 300)]);
        assert_eq!(with("9223372036854771712\n"), [MACHINE]);
    }

    #[test]
    fn the_setting_replaces_the_machine_and_no_limit_of_the_process() {
        let limits =
            "Max data size   50000   unlimited  bytes\nMax resident set  unlimited  9  bytes\n";
        let found = limits_with(Some(99_000), &[("proc/self/limits", limits)]);
        assert_eq!(found, [(99_000, 10 << 10), (50_000, 20 << 10)]);
    }

    #[test]
    fn without_proc_only_the_setting_counts() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(read(root.path(), None, 5), []);
        assert_eq!(read(root.path(), Some(70), 5)[0].used, 5);
    }
}

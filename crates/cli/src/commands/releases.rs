//! The part of `spectramesh status` that says who runs what.

use std::collections::BTreeMap;

use admin::Releases;

/// Of more nodes than this, only so many are named.
const NAMED: usize = 6;

pub fn print(releases: &Releases, all: bool) {
    match releases.level {
        Some(level) => println!("\nReleases: the mesh is at level {level}"),
        None => println!("\nReleases"),
    }
    let mut groups = BTreeMap::<_, BTreeMap<_, Vec<&str>>>::new();
    for node in &releases.nodes {
        let group = groups.entry((node.newest_level, node.runs())).or_default();
        group.entry(node.role).or_default().push(&node.name);
    }
    for ((_, release), roles) in groups.iter().rev() {
        if groups.len() == 1 {
            println!("  All nodes run {release}.");
            break;
        }
        println!("  {release}");
        for (role, names) in roles {
            let named = if all { names } else { &names[..names.len().min(NAMED)] };
            let more = Some(names.len() - named.len()).filter(|more| *more > 0);
            let more = more.map(|more| format!(" and {more} more")).unwrap_or_default();
            println!("    {role:12} {}{more}", named.join(", "));
        }
    }
    let Some(level) = releases.level else { return };
    let next = releases.highest_level().filter(|next| *next > level);
    if let Some(next) = next.filter(|next| releases.in_the_way_of(*next).is_empty()) {
        println!("  `spectramesh admin raise-level` would take the mesh to level {next}.");
    }
    let outdated = releases.labs_below(level).values().filter(|it| it.release.is_some()).count();
    if outdated > 0 {
        println!("  Labs that searches with newer options leave out as `outdated`: {outdated}");
    }
}

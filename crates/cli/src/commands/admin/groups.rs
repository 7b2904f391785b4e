//! `admin remove-from-group`, and the flag with which a grant ends a removal.

use admin::{ActLog, AdminFolder};
use anyhow::ensure;
use directory::{DirectoryError, Exclusion};

#[derive(clap::Args)]
pub struct Lift {
    /// Go on even if this ends a removal that came back after a restore of the directory.
    #[arg(long)]
    lift: bool,
}

impl Lift {
    /// Makes a grant. With the flag, it ends the `removals` only once they are all that stands in
    /// the way, so that a grant which fails for a misspelt name lifts nothing.
    pub async fn grant<T>(
        &self,
        folder: &AdminFolder,
        removals: impl IntoIterator<Item = Exclusion>,
        grant: impl AsyncFn() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        match grant().await {
            Err(error)
                if self.lift
                    && error
                        .downcast_ref()
                        .is_some_and(DirectoryError::is_for_returned_removal) =>
            {
                folder.directory().await?.lift(removals.into_iter().collect()).await?;
                grant().await
            }
            outcome => outcome,
        }
    }
}

/// The removal is recorded even for those who are not in the group. A restored directory may have
/// forgotten a membership that a gateway still knows.
pub async fn remove(
    folder: &AdminFolder,
    log: &ActLog,
    group: &String,
    names: &[String],
) -> anyhow::Result<()> {
    let before = folder.directory().await?.researchers().await?;
    folder.remove_from_group(group, names).await?;
    let (mut removed, mut may_keep_rights) = (Vec::new(), false);
    for name in names {
        match before.iter().find(|one| one.name == *name).map(|one| &one.groups[..]) {
            Some(groups) if groups.contains(group) => removed.push(name.as_str()),
            None | Some([]) => println!("{name} is in no group, and stays out of {group}."),
            Some(groups) => {
                may_keep_rights = true;
                let groups = groups.join(", ");
                eprintln!("warning: {name} was not in group {group}, and is still in {groups}");
            }
        }
    }
    if !removed.is_empty() {
        println!("Removed {} from group {group}.", removed.join(", "));
    }
    let has_members = before.iter().any(|one| one.groups.contains(group));
    ensure!(
        !may_keep_rights || has_members || was_named_before(log, group)?,
        "no group is named {group}; `spectramesh admin groups` lists them. If a restore has made \
         the directory forget it, the removal is recorded all the same"
    );
    Ok(())
}

/// A group ends with its last member, and a restore may lose it, but the log keeps its name.
fn was_named_before(log: &ActLog, group: &str) -> anyhow::Result<bool> {
    let acts = log.read()?.0;
    let done = acts.iter().filter(|act| act.outcome.as_deref() == Some("done"));
    let of_groups = done.filter(|act| act.command.iter().any(|word| word.contains("-group")));
    let mut words = of_groups.flat_map(|act| &act.command).flat_map(|it| it.split([',', '=']));
    Ok(words.any(|word| word == group))
}

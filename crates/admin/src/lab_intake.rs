//! Inviting many new labs from a sheet.
//!
//! A lab's file is saved before the folder's record of it, without which the registrar refuses it. So a
//! command that was cut short leaves no working invitation that nobody has, and can be repeated.

use std::collections::{BTreeMap, HashMap};
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use directory::tree::Chart;
use directory::{Roster, check_name};
use formats::{LabList, ListedLab};
use net::{Authority, Identity, Role};

use crate::files::is_present;
use crate::invitation::{InvitationRecord, check_region};
use crate::row_faults::{Faults, quoted};
use crate::{AdminFolder, Invitation, InvitationLine, InvitationState, InvitationTerms, Purpose};

const MOST_LABS: usize = 5000;
/// Each lab takes three synced files, and a disk syncs many at once nearly as fast as one.
const WRITERS: usize = 32;

pub struct LabIntake {
    pub sheet: PathBuf,
    /// The folder that gets `LAB.invitation` for each lab.
    pub out: PathBuf,
    /// For the labs whose row has none.
    pub region: Option<String>,
    pub registrar: Option<String>,
    pub days: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LabOutcome {
    Invited,
    /// Its earlier invitation had expired, or was cancelled and had another contact.
    InvitedAgain,
    /// It has an open invitation, whose file is in the folder.
    Waiting,
    /// It has an open invitation, whose file has been moved or deleted.
    Sent,
    Member,
    Cancelled,
    /// It has been revoked or has left.
    Former,
    /// A member has the name, with another contact.
    OtherMember,
    /// An open invitation has the name, with another contact.
    OtherInvitee,
}

pub struct LabReport {
    pub labs: BTreeMap<LabOutcome, Vec<String>>,
    pub unread_columns: Vec<String>,
}

/// What is known of the labs' names.
struct Known<'a> {
    /// Also those that only the folder knows, since a restored directory has forgotten them.
    members: HashMap<&'a str, Member<'a>>,
    /// The invitations of first nodes, the oldest first.
    invitations: HashMap<&'a str, Vec<&'a InvitationLine>>,
    /// By their form in lower case.
    spellings: HashMap<String, &'a str>,
}

#[derive(Default)]
struct Member<'a> {
    contact: &'a str,
    is_former: bool,
}

impl AdminFolder {
    pub async fn invite_labs(&self, intake: &LabIntake) -> anyhow::Result<LabReport> {
        let LabList { rows, unread_columns } = LabList::read(&intake.sheet, MOST_LABS)?;
        ensure!(!rows.is_empty(), "{} lists no lab", intake.sheet.display());
        let registrar = self.registrar_or_usual(intake.registrar.clone())?;
        let authority = self.authority()?.lasting_days(intake.days);
        let _alone = self.lock()?;
        let directory = self.directory().await?;
        let (roster, chart) = (directory.roster().await?, directory.chart().await);
        if let Some(region) = &intake.region {
            check_region(region, chart.as_deref()).context("--region is wrong")?;
        }
        let certified = self.all_certified()?;
        let invitations = self.invitations_among(&certified, &roster)?;
        let known = Known::new(&roster, &certified, &invitations);

        let mut report = LabReport { labs: BTreeMap::new(), unread_columns };
        let (mut new, mut faults, mut lines) = (Vec::new(), Faults::default(), HashMap::new());
        for row in &rows {
            let other_line = lines.insert(row.name.to_ascii_lowercase(), row.line);
            let judged = known.judge(row, other_line, &intake.out).and_then(|outcome| {
                if matches!(outcome, LabOutcome::Invited | LabOutcome::InvitedAgain) {
                    self.require_no_live_file(&row.name, &intake.out, &invitations)?;
                    new.push(intake.terms_of(row, &authority, chart.as_deref())?);
                }
                Ok(outcome)
            });
            match judged {
                Ok(outcome) => report.labs.entry(outcome).or_default().push(row.name.clone()),
                Err(fault) => faults.note(row.line, format_args!("{fault:#}")),
            }
        }
        faults.into_result("no lab was invited")?;

        let mut revoked = self.known_revoked()?;
        revoked.merge(roster.revoked());
        (DirBuilder::new().recursive(true).mode(0o700).create(&intake.out))
            .with_context(|| format!("cannot make the folder {}", intake.out.display()))?;
        remove_drafts(&intake.out).context("cannot remove the drafts of a killed run")?;
        let invite = |(terms, region): &(InvitationTerms, Option<String>)| {
            let generation = revoked.generation_for(&terms.node);
            let guest = Identity { generation, ..Identity::node(Role::Guest, &terms.node) };
            let (key, registrar) = (authority.issue(&guest, &[])?, registrar.clone());
            self.first_invitation(terms, registrar, Vec::new(), region.clone(), key)
                .save(&file_of(&terms.lab, &intake.out))?;
            self.note_invitation(&guest, &InvitationRecord::new(terms.clone(), Purpose::NewLab))
        };
        side_by_side(&new, invite).context("only some labs were invited; repeat the command")?;
        Ok(report)
    }

    /// A node of another lab, or a lab of another mesh, may have the same name. Its file may be unsent.
    fn require_no_live_file(
        &self,
        lab: &str,
        out: &Path,
        invitations: &[InvitationLine],
    ) -> anyhow::Result<()> {
        let file = file_of(lab, out);
        if !is_present(&file)? {
            return Ok(());
        }
        let in_the_way = || format!("{} is in the way; move it, or change --out", file.display());
        let (serial, authority) = guest_in(&file).with_context(in_the_way)?;
        let is_open =
            |it: &InvitationLine| it.serial == serial && it.state == InvitationState::Open;
        let is_foreign = authority != self.authority()?.certificate_pem();
        ensure!(!is_foreign && !invitations.iter().any(is_open), in_the_way());
        Ok(())
    }
}

impl LabIntake {
    /// With the lab's region.
    fn terms_of(
        &self,
        row: &ListedLab,
        authority: &Authority,
        chart: Option<&Chart>,
    ) -> anyhow::Result<(InvitationTerms, Option<String>)> {
        let filled = |cell: &str| (!cell.is_empty()).then(|| cell.to_owned());
        let hosts = row.hosts.split(|it: char| it.is_whitespace() || ",;".contains(it));
        let terms = InvitationTerms {
            lab: row.name.clone(),
            node: row.name.clone(),
            is_node_named: false,
            contact: filled(&row.contact),
            hosts: hosts.filter_map(filled).collect(),
            days: self.days,
        };
        terms.check(authority)?;
        let region = filled(&row.region).or(self.region.clone());
        region.iter().try_for_each(|region| check_region(region, chart))?;
        Ok((terms, region))
    }
}

impl<'a> Known<'a> {
    fn new(roster: &'a Roster, certified: &'a [Identity], all: &'a [InvitationLine]) -> Known<'a> {
        let noted = certified.iter().flat_map(|key| &key.lab);
        let mut members = HashMap::from_iter(noted.map(|(_, lab)| (&**lab, Member::default())));
        for lab in &roster.labs {
            members.insert(&lab.name, Member { contact: &lab.contact, is_former: lab.revoked });
        }
        let mut invitations = HashMap::<_, Vec<_>>::new();
        for one in all.iter().filter(|it| it.purpose == Purpose::NewLab) {
            invitations.entry(&*one.lab).or_default().push(one);
        }
        invitations.values_mut().for_each(|all| all.sort_by_key(|it| it.made));
        let invited = all.iter().filter(|it| it.state == InvitationState::Open).map(|it| &*it.lab);
        let names = invited.chain(members.keys().copied());
        let spellings = names.map(|name| (name.to_ascii_lowercase(), name)).collect();
        Known { members, invitations, spellings }
    }

    fn judge(
        &self,
        row: &ListedLab,
        other_line: Option<u64>,
        out: &Path,
    ) -> anyhow::Result<LabOutcome> {
        let ListedLab { name, contact, .. } = row;
        ensure!(!name.is_empty(), "the name is missing, or is a word for that, like NA or nan");
        check_name(name).with_context(|| format!("{} cannot be a name", quoted(name)))?;
        if let Some(line) = other_line {
            bail!("{name} is in line {line} too");
        }
        let differs = |other: &str| !contact.is_empty() && !other.is_empty() && other != contact;
        match self.members.get(&**name) {
            Some(member) if member.is_former => return Ok(LabOutcome::Former),
            Some(member) if differs(member.contact) => return Ok(LabOutcome::OtherMember),
            Some(_) => return Ok(LabOutcome::Member),
            None => {}
        }
        let earlier = self.invitations.get(&**name).map_or(&[][..], Vec::as_slice);
        let is_own = |it: &InvitationLine| !differs(it.contact.as_deref().unwrap_or_default());
        let open = Vec::from_iter(earlier.iter().filter(|it| it.state == InvitationState::Open));
        if !open.is_empty() {
            let saved = guest_in(&file_of(name, out)).map(|(serial, _)| serial);
            return Ok(match open.iter().any(|it| is_own(it)) {
                true if open.iter().any(|it| Some(it.serial) == saved) => LabOutcome::Waiting,
                true => LabOutcome::Sent,
                false => LabOutcome::OtherInvitee,
            });
        }
        if let Some(taken) = self.spellings.get(&name.to_ascii_lowercase()) {
            bail!("a lab is named {taken}; write it so, or give a new lab another name");
        }
        Ok(match earlier.last() {
            None => LabOutcome::Invited,
            // An old sheet must not undo a cancellation.
            Some(last) if last.state == InvitationState::Cancelled && is_own(last) => {
                LabOutcome::Cancelled
            }
            Some(_) => LabOutcome::InvitedAgain,
        })
    }
}

fn file_of(lab: &str, out: &Path) -> PathBuf {
    out.join(format!("{lab}.invitation"))
}

/// A run that was killed leaves hidden drafts, which are secrets, in a folder that is meant to be sent.
/// The caller holds the lock, so no other run is writing them.
fn remove_drafts(out: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(out)? {
        let name = entry?.file_name();
        let draft = name.to_str().and_then(|it| it.strip_prefix('.')?.rsplit_once(".invitation."));
        if let Some((lab, _)) = draft {
            files::remove_unfinished_copies(&file_of(lab, out))?;
        }
    }
    Ok(())
}

/// The serial number of the invitation in a file, and the certificate of its mesh's authority.
fn guest_in(file: &Path) -> Option<(u64, String)> {
    let guest = Invitation::load(file).ok()?.guest;
    Some((Identity::from_pem(&guest.certificate).ok()?.serial, guest.authority))
}

fn side_by_side<T: Sync>(
    all: &[T],
    write: impl Fn(&T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    // The first makes the folder's inner folders, and gives them to its owner.
    let Some((first, rest)) = all.split_first() else { return Ok(()) };
    write(first)?;
    std::thread::scope(|scope| {
        let shares = rest.chunks(all.len().div_ceil(WRITERS));
        let writers = shares.map(|some| scope.spawn(|| some.iter().try_for_each(&write)));
        Vec::from_iter(writers).into_iter().try_for_each(|it| it.join().expect("none panics"))
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    #[test]
    fn only_drafts_of_invitations_are_removed() {
        let out = tempfile::tempdir().unwrap();
        let kept = [".notes.abcdef", "a.b.invitation", ".a.invitation.swp"];
        for name in kept.iter().chain(&[".a.b.invitation.x1Y2z3", ".gone.invitation.x1Y2z3"]) {
            fs::write(out.path().join(name), "").unwrap();
        }
        super::remove_drafts(out.path()).unwrap();
        assert!(kept.iter().all(|name| out.path().join(name).exists()));
        assert_eq!(fs::read_dir(out.path()).unwrap().count(), kept.len());
    }
}

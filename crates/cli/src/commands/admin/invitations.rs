//! `admin invite-labs` and `admin invitations`.

use std::path::PathBuf;

use admin::{
    AdminFolder, InvitationLine, InvitationState, LabIntake, LabOutcome, LabReport, Purpose,
};
use serde_json::json;

use super::log::in_brackets;
use super::researchers::{warn_of_unread, written};

#[derive(clap::Args)]
pub struct InviteLabs {
    /// A CSV or TSV file with the column `lab`, and perhaps `contact`, `region` and `hosts`.
    sheet: PathBuf,
    /// The folder that gets the file LAB.invitation for each lab.
    #[arg(long, short, value_name = "DIR", default_value = "to-send")]
    out: PathBuf,
    /// The region of the labs whose row names none.
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// The address of `admin serve` for these labs, if it differs from the mesh's usual one.
    #[arg(long, value_name = "ADDRESS")]
    registrar: Option<String>,
    /// How long the invitations last.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..=365))]
    days: u16,
}

impl InviteLabs {
    /// Returns the labs that got an invitation.
    pub async fn invite(self, folder: &AdminFolder) -> anyhow::Result<Vec<String>> {
        let InviteLabs { sheet, out, region, registrar, days } = self;
        let intake = LabIntake { sheet, out, region, registrar, days };
        let LabReport { labs, unread_columns } = folder.invite_labs(&intake).await?;
        let new = [LabOutcome::Invited, LabOutcome::InvitedAgain].map(|it| labs.get(&it));
        let new = Vec::from_iter(new.into_iter().flatten().flatten().cloned());
        println!("New invitations in {}: {}.", intake.out.display(), new.len());
        for (outcome, names) in labs {
            let which = format!("{}{}", names.len(), in_brackets(&names));
            match outcome {
                LabOutcome::Invited => {}
                LabOutcome::InvitedAgain => {
                    println!("Of those, in place of one that no longer works: {which}.")
                }
                LabOutcome::Waiting => println!("Still open, and left in that folder: {which}."),
                LabOutcome::Sent => println!("Still open, and not in that folder: {which}."),
                LabOutcome::Member => println!("Members already: {which}."),
                LabOutcome::Cancelled => println!(
                    "Cancelled, and not invited again: {which}. `admin invite` would do that."
                ),
                LabOutcome::Former => eprintln!(
                    "warning: not invited, since a lab of that name was revoked or has left: {which}. \
                     Such a name cannot be used again."
                ),
                LabOutcome::OtherMember => eprintln!(
                    "warning: not invited, since a member has the name, with another contact: {which}. \
                     Give a new lab another name."
                ),
                LabOutcome::OtherInvitee => eprintln!(
                    "warning: not invited, since an open invitation has the name, with another \
                     contact: {which}. Give a new lab another name. To correct a contact, cancel the \
                     invitation with `admin revoke-certificate LAB`, and repeat this command."
                ),
            }
        }
        warn_of_unread(&unread_columns);
        if !new.is_empty() {
            println!("Send each lab its file, privately. It works once, within {days} days:");
            println!("  spectramesh join LAB.invitation --dir DIR");
        }
        Ok(new)
    }
}

#[derive(clap::Args)]
pub struct Invitations {
    /// List those that were used or superseded too.
    #[arg(long)]
    all: bool,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl Invitations {
    pub async fn print(self, folder: &AdminFolder) -> anyhow::Result<()> {
        use InvitationState::{Cancelled, Expired, Open, Superseded, Used};
        let all = folder.invitations().await?;
        let shown = all.iter().filter(|it| self.all || !matches!(it.state, Used | Superseded));
        if self.json {
            let entries = shown.map(|it| {
                json!({
                    "lab": it.lab, "node": it.node, "contact": it.contact, "purpose": it.purpose,
                    "state": it.state, "written": written(it.made.into()),
                    "expires": written(it.ends.into()),
                    // As text, since many readers of JSON would round it.
                    "serial": it.serial.to_string(),
                })
            });
            println!("{}", json!({ "invitations": Vec::from_iter(entries) }));
            return Ok(());
        }
        for InvitationLine { lab, node, contact, purpose, state, ends, .. } in shown {
            let whose = match purpose {
                Purpose::NewLab => lab.clone(),
                Purpose::FurtherNode => format!("{lab}, further node {node}"),
                Purpose::NewKey => format!("{lab}, new key of {node}"),
            };
            let state = match state {
                Open => format!("open until {}", written((*ends).into())),
                Expired => format!("expired {}", written((*ends).into())),
                Cancelled => "cancelled".to_owned(),
                Used => "used".to_owned(),
                Superseded => "superseded".to_owned(),
            };
            let line = format!("{whose:28} {state:32} {}", contact.as_deref().unwrap_or_default());
            println!("{}", client::printable(line.trim_end()));
        }
        let [used, open, expired, cancelled] = [Used, Open, Expired, Cancelled]
            .map(|state| all.iter().filter(|it| it.state == state).count());
        println!("Used: {used}. Open: {open}. Expired: {expired}. Cancelled: {cancelled}.");
        Ok(())
    }
}

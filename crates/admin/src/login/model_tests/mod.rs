//! Random sheets, logins, revocations and restores, held against a small model.
//!
//! `LOGIN_SEEDS=100..600` runs other seeds.

mod mix_ups;
mod model;
mod scenes;
mod stage;

use std::collections::BTreeSet;
use std::time::Duration;

use directory::Exclusion;
use futures::StreamExt;
use rand::prelude::*;
use time::UtcDateTime;

use self::model::{Model, Row};
use self::stage::Stage;
use crate::{TakenNames, Unbinding, moment};

const PEOPLE: usize = 3;
const STEPS: usize = 45;

/// As `admin log` has it.
#[derive(Clone, Debug)]
enum Command {
    Sheet { rows: Vec<Row>, replaces: bool, leavers: Vec<String> },
    Revoke(String),
    ByHand { name: String, address: String },
    Group(String),
    Unbind { name: String, before: u64, allows_former: bool },
}

struct Run {
    seed: u64,
    random: StdRng,
    stage: Stage,
    model: Model,
    /// Since the directory's backup.
    log: Vec<Command>,
    story: Vec<String>,
}

fn day(from_today: i64) -> time::Date {
    UtcDateTime::now().date() + time::Duration::days(from_today)
}

fn text_of(rows: &[Row]) -> String {
    let line = |Row { name, address, groups, last_day }: &Row| {
        let date = last_day.map(|it| day(it).to_string()).unwrap_or_default();
        format!("{name},{address},{},{date}\n", Vec::from_iter(groups.clone()).join(";"))
    };
    rows.iter().map(line).collect()
}

impl Run {
    #[track_caller]
    fn require(&self, holds: bool, what: impl std::fmt::Display) {
        assert!(holds, "seed {}: {what}\n{}\n{:#?}", self.seed, self.story.join("\n"), self.model);
    }

    fn address_of(&mut self, person: usize) -> String {
        format!("p{person}@{}", if self.random.random_bool(0.8) { "old" } else { "new" })
    }

    async fn carry_out(&mut self, command: &Command, is_new: bool) -> anyhow::Result<()> {
        let (stage, folder) = (&self.stage, &self.stage.folder);
        let outcome = async {
            match command.clone() {
                Command::Sheet { rows, replaces, leavers } => {
                    let how = if replaces { TakenNames::Replace } else { TakenNames::Skip };
                    let report = stage.list(&text_of(&rows), how).await?;
                    // A sheet ends no removal that has come back, and names the command that does.
                    for advice in report.unreached.iter().filter(|_| is_new) {
                        let Some((_, words)) = advice.split_once("add-to-group ") else { continue };
                        let words = Vec::from_iter(words.split(' ').map(String::from));
                        let (group, researcher) = (words[0].clone(), words[1].clone());
                        let removal = Exclusion::FromGroup { researcher, group };
                        folder.directory().await?.lift(vec![removal]).await?;
                        folder.add_to_group(&words[0], &words[1..2]).await?;
                    }
                    folder.revoke_researchers(&leavers).await.map(drop)
                }
                Command::Revoke(name) => folder.revoke_researchers(&[name]).await.map(drop),
                Command::ByHand { name, address } => {
                    folder.check_address(&name, &address).await?;
                    folder.add_researcher(&name, true, Some(moment() / 1000)).await?;
                    folder.give_address(&name, &address).await
                }
                Command::Group(name) => folder.add_to_group("blocked", &[name]).await,
                Command::Unbind { name, before, allows_former } => {
                    let order = Unbinding { names: vec![name], before, allows_former };
                    folder.unbind_accounts(&order).await.map(drop)
                }
            }
        };
        let outcome = outcome.await;
        self.story
            .push(format!("{command:?}: {:?}", outcome.as_ref().map_err(|it| format!("{it:#}"))));
        outcome
    }

    /// `next` is nothing if the command must be refused.
    async fn give(&mut self, command: Command, next: Option<Model>) {
        let mut outcome = self.carry_out(&command, true).await;
        // As `--lift` does. The model knows that the removal is the earlier of the two.
        if outcome.as_ref().is_err_and(|it| it.to_string().contains("--lift")) {
            let removal = match command.clone() {
                Command::ByHand { name, .. } => Exclusion::Dismissal(name),
                Command::Group(researcher) => {
                    Exclusion::FromGroup { researcher, group: "blocked".into() }
                }
                _ => unreachable!("no other command takes --lift"),
            };
            self.stage.folder.directory().await.unwrap().lift(vec![removal]).await.unwrap();
            outcome = self.carry_out(&command, true).await;
        }
        self.require(outcome.is_ok() == next.is_some(), "the command ends otherwise");
        if let Some(next) = next {
            self.model = next;
            self.log.push(command);
        }
    }

    async fn give_sheet(&mut self) {
        let mut rows = Vec::new();
        for person in 0..PEOPLE {
            let address = self.address_of(person);
            let is_guest = self.model.0.contains_key(&address) && self.random.random_bool(0.7);
            let name = if is_guest { address.clone() } else { format!("p{person}") };
            let groups = ["a", "b"].into_iter().filter(|_| self.random.random_bool(0.3));
            let groups = groups.map(String::from).collect();
            let last_day =
                *[None, None, None, Some(3), Some(7), Some(-3)].choose(&mut self.random).unwrap();
            if rows.is_empty() && person + 1 == PEOPLE || self.random.random_bool(0.6) {
                rows.push(Row { name, address, groups, last_day });
            }
        }
        let (replaces, mut leavers) = (self.random.random_bool(0.4), Vec::new());
        if self.random.random_bool(0.2) {
            leavers = self.missing_from(&rows).await;
        }
        let mut next = self.model.after_sheet(&rows, replaces);
        next.iter_mut().for_each(|next| leavers.iter().for_each(|name| next.revoke(name)));
        self.give(Command::Sheet { rows, replaces, leavers }, next).await;
    }

    async fn missing_from(&self, rows: &[Row]) -> Vec<String> {
        let sheet = self.stage.sheet(&text_of(rows));
        let leavers = self.stage.folder.missing_from(&sheet, &[]).await.unwrap();
        let present = self.model.0.iter().filter(|it| !it.1.is_revoked).map(|it| it.0);
        let lacking = present.filter(|name| rows.iter().all(|row| row.name != **name));
        self.require(lacking.eq(&leavers), format_args!("a sync would revoke {leavers:?}"));
        leavers
    }

    /// Until the administrator has mended a restore, a login may be refused, but never be wrong.
    async fn log_in(&mut self, is_mended: bool) {
        let person = self.random.random_range(0..PEOPLE);
        let (address, has_claim) = (self.address_of(person), self.random.random_bool(0.5));
        // Another account with the address, or another person with the account.
        let subject = match self.random.random_range(0..8) {
            0 => format!("other{person}"),
            1 => format!("s{}", (person + 1) % PEOPLE),
            _ => format!("s{person}"),
        };
        let expected = self.model.name_of(&subject, &address, has_claim);
        let granted = self.stage.log_in(&subject, &address, has_claim).await;
        let said = granted.as_ref().map(|it| &it.name);
        self.story.push(format!("{subject} logs in, {address}, claim {has_claim}: {said:?}"));
        let is_right = said.ok() == expected.as_ref() || said.is_err() && !is_mended;
        self.require(is_right, format_args!("the login should give {expected:?}"));
        if let Ok(granted) = granted {
            self.model.bind(&granted.name, &subject, &address);
            self.require_within_date(&granted.name, Some(granted.expires));
        }
    }

    fn require_within_date(&self, name: &str, expires: Option<u64>) {
        let Some(last_day) = self.model.0[name].row.as_ref().and_then(|it| it.last_day) else {
            return;
        };
        let end = day(last_day + 1).midnight().as_utc().unix_timestamp().cast_unsigned();
        let is_within = expires.is_some_and(|it| it <= end.max(moment() / 1000));
        self.require(is_within, format_args!("the token of {name} outlasts its row"));
    }

    async fn restore(&mut self) {
        let (folder, directory) =
            *[(true, false), (false, true), (true, true)].choose(&mut self.random).unwrap();
        self.story.push(format!("restore of the folder: {folder}, the directory: {directory}"));
        if folder {
            self.stage.restore("admin");
        }
        if directory {
            self.stage.restore_directory().await;
        }
        for _ in 0..self.random.random_range(0..4) {
            self.log_in(false).await;
        }
        if directory {
            for command in std::mem::take(&mut self.log) {
                // The guide says to leave out what is refused.
                _ = self.carry_out(&command, false).await;
            }
        }
        let listed = self.model.0.values().filter(|it| it.row.is_some());
        let rows = listed.map(|it| Row { groups: it.groups.clone(), ..it.row.clone().unwrap() });
        let rows = Vec::from_iter(rows);
        if !rows.is_empty() {
            let sheet = Command::Sheet { rows, replaces: true, leavers: Vec::new() };
            self.give(sheet, Some(self.model.clone())).await;
        }
        if directory {
            self.back_up_directory();
        }
    }

    fn back_up_directory(&mut self) {
        self.stage.back_up("data");
        self.log.clear();
        self.story.push("backup of the directory".into());
    }

    async fn step(&mut self) {
        let person = self.random.random_range(0..PEOPLE);
        let (someone, mut next) =
            (self.model.0.keys().choose(&mut self.random).cloned(), self.model.clone());
        match (self.random.random_range(0..24), someone) {
            (0..5, _) => self.give_sheet().await,
            (5, Some(name)) => {
                next.revoke(&name);
                self.give(Command::Revoke(name), Some(next)).await;
            }
            (6 | 7, _) => {
                let (name, address) = (format!("p{person}"), self.address_of(person));
                let is_free = !next.is_second_name(&name, &address)
                    && next.listed_with(&address).iter().all(|it| **it == name);
                let one = next.0.entry(name.clone()).or_default();
                one.is_revoked = false;
                let is_free = !one.addresses.insert(address.clone()) || is_free;
                self.give(Command::ByHand { name, address }, is_free.then_some(next)).await;
            }
            (8, Some(name)) => {
                let one = next.0.get_mut(&name).unwrap();
                one.groups.insert("blocked".into());
                one.left.remove("blocked");
                let is_revoked = one.is_revoked;
                self.give(Command::Group(name), (!is_revoked).then_some(next)).await;
            }
            (9, Some(name)) => {
                let one = next.0.get_mut(&name).unwrap();
                one.former_owners.extend(one.owner.take());
                one.allows_former = self.random.random_bool(0.3);
                let (allows_former, is_possible) = (one.allows_former, one.has_logged_in());
                tokio::time::sleep(Duration::from_millis(2)).await;
                let command = Command::Unbind { name, before: moment(), allows_former };
                self.give(command, is_possible.then_some(next)).await;
            }
            (10, _) => {
                self.stage.back_up("admin");
                self.story.push("backup of the folder".into());
            }
            (11, _) => self.back_up_directory(),
            (12 | 13, _) => self.restore().await,
            _ => self.log_in(true).await,
        }
        for held in self.stage.folder.directory().await.unwrap().researchers().await.unwrap() {
            let (name, one) = (&held.name, &self.model.0[&held.name]);
            self.require(!one.is_revoked, format_args!("{name} has a token"));
            let has_groups = one.groups.is_subset(&BTreeSet::from_iter(held.groups.clone()));
            self.require(has_groups, format_args!("{name} is only in {:?}", held.groups));
            self.require_within_date(name, held.expires);
        }
    }
}

async fn run(seed: u64) {
    let (random, stage) = (StdRng::seed_from_u64(seed), Stage::new().await);
    let (model, log, story) = Default::default();
    let mut run = Run { seed, random, stage, model, log, story };
    run.stage.back_up("admin");
    run.back_up_directory();
    for _ in 0..STEPS {
        run.step().await;
    }
    run.stage.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_person_has_one_name_whatever_is_restored() {
    let seeds = std::env::var("LOGIN_SEEDS").unwrap_or_else(|_| "0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let runs = futures::stream::iter(first.parse().unwrap()..end.parse().unwrap())
        .map(|it| tokio::spawn(run(it)));
    let failures = runs.buffer_unordered(12).filter(|it| std::future::ready(it.is_err()));
    assert_eq!(failures.count().await, 0);
}

//! Curators take deposits back during the faults. Hits must stop, and the files must forget.

use std::fs;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::curators::{digest, file_name};
use super::disks;
use super::stage::{Lab, RETRY_PAUSE, Stage};
use crate::checker::{FRESHNESS, Outcome, Promise, SentSearch, Violation};
use crate::oracle::Deposit;

#[derive(Clone)]
pub struct Withdrawal {
    pub lab: String,
    pub file: usize,
    pub number: u32,
    pub first_sent: Duration,
    pub confirmed: Option<Duration>,
}

/// Withdraws a deposit now and then until the stage is closed, each until that is confirmed.
pub async fn withdraw(stage: &Stage, lab: &Lab, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(u64::MAX - lab.place as u64);
    let mut due = stage.now();
    loop {
        due += Duration::from_millis(random.random_range(1_000..20_000));
        while stage.now() < due && !stage.is_closed() {
            sleep(RETRY_PAUSE).await;
        }
        if stage.is_closed() {
            return;
        }
        let Some(place) = choose(stage, lab, &mut random) else { continue };
        let first_node = random.random_range(0..lab.nodes.len());
        let attempt = async |node| send_unless_in_doubt(stage, lab, node, place).await;
        if let Err(reason) = stage.try_each_node(lab, first_node, attempt).await {
            return stage.fail(format!("{} never took a withdrawal: {reason}", lab.listed.name));
        }
    }
}

/// Withdraws a file again, if no record may be left of its withdrawal.
pub async fn repeat_if_forgotten(stage: &Stage, lab: &Lab, file: usize) -> Result<(), String> {
    let forgotten = {
        let history = stage.history();
        let own = history.withdrawals.iter().filter(|withdrawal| withdrawal.file == file);
        let last = own.filter_map(|withdrawal| withdrawal.confirmed).max();
        last.is_some_and(|confirmed| !history.remembers(&lab.listed.name, confirmed))
    };
    match forgotten.then(|| begin(stage, lab, file)).flatten() {
        Some(place) => send(stage, lab, 0, place).await,
        None => Ok(()),
    }
}

/// Picks a deposit, and returns its withdrawal's place in the history.
fn choose(stage: &Stage, lab: &Lab, random: &mut ChaCha8Rng) -> Option<usize> {
    let file = {
        let history = stage.history();
        let can_go =
            |&file: &usize| !history.is_withdrawn(file) && history.number_of(file).is_some();
        history.files_of(&lab.listed.name).filter(can_go).choose(random)?
    };
    begin(stage, lab, file)
}

fn begin(stage: &Stage, lab: &Lab, file: usize) -> Option<usize> {
    let mut history = stage.history();
    let (lab, number, first_sent) =
        (lab.listed.name.clone(), history.number_of(file)?, stage.now());
    history.withdrawals.push(Withdrawal { lab, file, number, first_sent, confirmed: None });
    Some(history.withdrawals.len() - 1)
}

/// A curator does not name a deposit by a number that may by now be another's.
async fn send_unless_in_doubt(
    stage: &Stage,
    lab: &Lab,
    node: usize,
    place: usize,
) -> Result<(), String> {
    if lab.in_doubt_since.get().is_some() {
        return Err("the numbers of its deposits are in doubt".into());
    }
    send(stage, lab, node, place).await
}

/// One attempt. A confirmation goes on record.
async fn send(stage: &Stage, lab: &Lab, node: usize, place: usize) -> Result<(), String> {
    let file = stage.history().withdrawals[place].file;
    let number = stage.history().number_of(file).ok_or("the deposit has no number")?;
    let digest = digest(stage, file, number).await;
    if let Err(refusal) = stage.curator(lab).withdraw(node, number, &digest).await {
        if !refusal.is_transient() {
            let node = &lab.nodes[node];
            let detail = format!("{node} answered the withdrawal of {number} with {refusal}");
            stage.history().violations.push(Promise::Withdrawn.broken(detail));
        }
        return Err(refusal.into());
    }
    stage.note(format_args!("{} withdrew deposit {number}", lab.nodes[node]));
    stage.history().withdrawals[place].confirmed = Some(stage.now());
    Ok(())
}

/// Holds the `retired` of every answer against the withdrawals. That an answer has no hit from the
/// deposits that it lists there is for the oracle to check.
pub fn violations(all: &[Withdrawal], searches: &[(String, SentSearch)]) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (gateway, SentSearch { sent, finished, outcome, .. }) in searches {
        let Outcome::Answer(answer) = outcome else { continue };
        let (covered, retired) = (&answer.coverage.covered, &answer.coverage.retired);
        // No run withdraws so many that an answer may omit a list.
        for lab in answer.coverage.retired_omitted.keys() {
            let what = format!("{gateway} did not list what {lab} has retired at {sent:.3?}");
            violations.push(Promise::Withdrawn.broken(what));
        }
        for Withdrawal { lab, number, confirmed, .. } in all {
            if let Some(confirmed) = confirmed.filter(|time| *time + FRESHNESS <= *sent)
                && covered.get(lab).is_some_and(|count| count >= number)
                && !retired.get(lab).is_some_and(|listed| listed.contains(number))
            {
                violations.push(Promise::Withdrawn.broken(format!(
                    "{gateway} searched deposit {number} of {lab} at {sent:.3?}, though it was \
                     withdrawn at {confirmed:.3?}"
                )));
            }
        }
        for (lab, number) in retired.iter().flat_map(|(lab, all)| all.iter().map(move |n| (lab, n)))
        {
            let is_it = |one: &Withdrawal| (&one.lab, &one.number) == (lab, number);
            if !all.iter().any(|one| is_it(one) && one.first_sent <= *finished) {
                violations.push(Promise::Saved.broken(format!(
                    "{gateway} left out deposit {number} of {lab} at {sent:.3?}, which nobody had \
                     withdrawn"
                )));
            }
        }
    }
    violations
}

/// A node that has started again and calls itself healthy must have erased all that was withdrawn
/// before it started, whatever disk it came back with, if any record of the withdrawal is left.
pub async fn check_returned(stage: &Stage, lab: &Lab, node: &str, stopped: Duration) {
    let names = {
        let (history, lab) = (stage.history(), &lab.listed.name);
        let is_due = |time| time < stopped && history.remembers(lab, time);
        let own = history.withdrawals.iter().filter(|one| one.lab == *lab);
        own.filter(|one| one.confirmed.is_some_and(is_due)).map(|one| file_name(one.file)).collect()
    };
    if let Err(trace) = look_for(stage, node, names).await {
        let detail = format!("{node} came back and answered, though {trace}");
        stage.history().violations.push(Promise::Withdrawn.broken(detail));
    }
}

/// At the end, no lab's node holds the name of a withdrawn file or a peptide that only it had, and
/// no other node holds the name of any file.
pub async fn check_erased(stage: &Stage) {
    let mut marks = Vec::new();
    for node in &stage.mesh.file.nodes {
        marks.push(match &node.lab {
            Some(lab) => marks_of(stage, lab).await,
            None => (0..stage.history().files.len()).map(file_name).collect(),
        });
    }
    let erased = stage.eventually(async || {
        for (node, marks) in stage.mesh.file.nodes.iter().zip(&marks) {
            look_for(stage, &node.name, marks.clone()).await?;
        }
        Ok(())
    });
    if let Err(trace) = erased.await {
        stage.history().violations.push(Promise::Withdrawn.broken(format!("at the end, {trace}")));
    }
}

async fn marks_of(stage: &Stage, lab: &str) -> Vec<String> {
    let (mut marks, mut withdrawn, mut kept) = (Vec::new(), Vec::new(), Vec::new());
    {
        let history = stage.history();
        for (file, sent) in history.files.iter().enumerate().filter(|(_, sent)| sent.lab == lab) {
            let is_withdrawn = history.is_withdrawn(file);
            marks.extend(is_withdrawn.then(|| file_name(file)));
            if is_withdrawn { &mut withdrawn } else { &mut kept }.push(sent.content.clone());
        }
    }
    let peptides = spawn_blocking(move || {
        let peptides =
            |file: &Deposit| file.entries().map(|entry| entry.peptide).collect::<Vec<_>>();
        let kept = kept.iter().flat_map(peptides).collect::<Vec<_>>().join(" ");
        // Long enough that no other bytes spell it by chance.
        let is_telling = |peptide: &String| peptide.len() >= 10 && !kept.contains(peptide);
        withdrawn
            .iter()
            .filter_map(|file| peptides(file).into_iter().find(is_telling))
            .collect::<Vec<_>>()
    });
    marks.extend(peptides.await.expect("generating a file does not panic"));
    marks
}

/// Reads the node's data and its log. The error names a file that holds one of the marks.
async fn look_for(stage: &Stage, node: &str, marks: Vec<String>) -> Result<(), String> {
    let (data, log) = (stage.mesh.folder.data(node), stage.mesh.folder.log(node));
    let looking = spawn_blocking(move || {
        for path in disks::files(&data).map_err(|error| error.to_string())?.into_iter().chain([log])
        {
            let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
            if let Some(mark) = marks.iter().find(|mark| text.contains(*mark)) {
                return Err(format!("{} holds {mark}", path.display()));
            }
        }
        Ok(())
    });
    looking.await.expect("reading files does not panic")
}

#[cfg(test)]
mod tests {
    use api::{Coverage, SearchAnswer, SearchRequest, Status};

    use super::*;

    /// Deposit 2 is withdrawn between the 20th second and the 21st.
    fn broken_by(second: u64, count: u32, retired: &[u32]) -> Vec<Promise> {
        let [first_sent, confirmed, sent] = [20, 21, second].map(Duration::from_secs);
        let (lab, confirmed) = ("lab".to_owned(), Some(confirmed));
        let mut coverage = Coverage::default();
        coverage.covered.insert(lab.clone(), count);
        coverage.retired.insert(lab.clone(), retired.to_vec());
        let (status, (results, contacts)) = (Status::Complete, Default::default());
        let search = SentSearch {
            request: SearchRequest::default(),
            scheduled: sent,
            sent,
            finished: sent,
            took: Duration::ZERO,
            gateway_working: true,
            outcome: Outcome::Answer(SearchAnswer {
                status,
                coverage,
                results,
                contacts,
                deposits: Default::default(),
            }),
        };
        let withdrawal = Withdrawal { lab, file: 0, number: 2, first_sent, confirmed };
        let found = violations(&[withdrawal], &[("gateway".into(), search)]);
        found.iter().map(|violation| violation.promise).collect()
    }

    #[test]
    fn a_deposit_is_left_out_ten_seconds_after_its_withdrawal_and_never_before_it() {
        assert_eq!(broken_by(30, 3, &[]), []);
        assert_eq!(broken_by(31, 3, &[]), [Promise::Withdrawn]);
        assert_eq!(broken_by(31, 3, &[2]), []);
        assert_eq!(broken_by(19, 3, &[2]), [Promise::Saved]);
        assert_eq!(broken_by(31, 3, &[2, 3]), [Promise::Saved]);
    }
}

//! Restores among keepers that are down, cut off or on empty disks. No head start helps them here.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use net::{Endpoint, Identity, Role};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::abandoned_disks::restart_all;
use super::cluster::*;
use super::random_faults::seeds;
use crate::*;

/// Ample for a directory that is open.
const A_LOOK: Duration = Duration::from_millis(400);
const FOR_EVER: Duration = Duration::from_secs(100);

struct Keeper {
    endpoint: Endpoint,
    disk: TempDir,
    board: Arc<NoticeBoard>,
    held: Option<Arc<HeldRevocations>>,
    tasks: JoinSet<()>,
}

impl Keeper {
    fn start(&mut self, replicas: &[String]) {
        let (endpoint, board) = (self.endpoint.clone(), NoticeBoard::new(self.endpoint.clone()));
        let held = HeldRevocations::open(self.disk.path(), &endpoint, replicas).unwrap();
        let directory = DirectoryClient::new(endpoint.clone(), replicas);
        (self.board, self.held) = (board.clone(), Some(held.clone()));
        self.tasks.spawn(keep_forever(
            endpoint.clone(),
            directory.clone(),
            held.clone(),
            board.clone(),
        ));
        self.tasks.spawn(check_in::forever(endpoint, directory, held, board, NodeStatus::default));
    }

    /// A write that is under way cannot be stopped, so the next life gets a copy of the disk.
    async fn stop(&mut self) {
        self.tasks.shutdown().await;
        let old = std::mem::replace(&mut self.disk, TempDir::new().unwrap());
        std::fs::copy(old.path().join("revocations"), self.disk.path().join("revocations"))
            .unwrap();
    }
}

struct Mesh {
    cluster: Cluster,
    admin: DirectoryClient,
    keepers: Vec<Keeper>,
}

impl Mesh {
    async fn start(keepers: usize, head_start: Duration) -> Mesh {
        let mut cluster = Cluster::start(3, 30).await;
        cluster.head_start = head_start;
        let admin = cluster.admin();
        let mut mesh = Mesh { keepers: Vec::new(), admin, cluster };
        mesh.add_keepers(keepers).await;
        mesh
    }

    async fn add_keepers(&mut self, count: usize) {
        for nth in (self.keepers.len()..).take(count) {
            let role = [Role::Gateway, Role::Aggregator][nth % 2];
            self.certify(role, &format!("keeper-{nth}"));
        }
        self.heal().await;
    }

    fn certify(&mut self, role: Role, name: &str) {
        let endpoint = self.cluster.endpoint(&Identity::node(role, name));
        let (disk, board) = (TempDir::new().unwrap(), NoticeBoard::new(endpoint.clone()));
        self.keepers.push(Keeper { endpoint, disk, board, held: None, tasks: JoinSet::new() });
    }

    /// Starts those that are down, and waits until all are the panel and have saved everything.
    async fn heal(&mut self) {
        (0..self.keepers.len()).for_each(|nth| self.start_keeper(nth));
        eventually_ok(async || {
            let all = persist(|| self.admin.changes_since(Cursor::default())).await;
            let panels = all.revocations.iter().filter_map(|one| match &one.revocation {
                Revocation::Panels(number, panels) => Some((number, panels)),
                _ => None,
            });
            let has_saved = |keeper: &Keeper| {
                let saved = keeper.held.as_ref().unwrap().word.borrow().saved;
                saved.is_some_and(|saved| saved.stamp() == all.cursor.stamp())
            };
            let keys = self.keepers.iter().map(|it| it.endpoint.identity().clone().into());
            panels.max().is_some_and(|it| *it.1 == [keys.collect()].into())
                && self.keepers.iter().all(has_saved)
        })
        .await;
    }

    fn start_keeper(&mut self, nth: usize) {
        if self.keepers[nth].tasks.is_empty() {
            self.keepers[nth].start(&self.cluster.addresses);
        }
    }

    async fn stop_keepers(&mut self, from: usize) {
        for keeper in &mut self.keepers[from..] {
            keeper.stop().await;
        }
    }

    async fn back_up(&self) -> Disk {
        self.cluster.copy_disk(self.cluster.healed().await)
    }

    /// Returns the keepers that a majority still waits for.
    async fn revoke(&self, serial: u64, patience: Duration) -> BTreeSet<String> {
        let era = persist(|| self.admin.era()).await;
        persist(|| self.admin.revoke_certificate(serial)).await;
        let cursor = persist(|| self.admin.changes_since(Cursor::default())).await.cursor;
        let is_safe =
            async || self.admin.awaited_to_save(cursor).await.is_ok_and(|it| it.is_empty());
        let _ = timeout(patience, eventually_ok(is_safe)).await;
        persist(|| self.admin.wait_until_heard(era, None, &[], Duration::ZERO)).await.keepers
    }

    async fn roster_if_open(&self) -> Option<Roster> {
        timeout(A_LOOK, self.admin.roster()).await.ok()?.ok()
    }
}

async fn eventually_ok(holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(FOR_EVER, waiting).await.expect("it never held");
}

async fn random_trial(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let head_start = Duration::from_millis(seed % 2 * random.random_range(0..300));
    let mut mesh = Mesh::start(random.random_range(1..=3), head_start).await;
    let (mut backups, mut confirmed) = (Vec::new(), Vec::new());
    for round in 1..=3 {
        backups.push(mesh.back_up().await);
        mesh.add_keepers(1).await;
        let count = mesh.keepers.len();
        let running = random.random_range(count / 2..=count);
        mesh.keepers.shuffle(&mut random);
        mesh.stop_keepers(running).await;
        persist(|| mesh.admin.add_labs(vec![new_lab(round)])).await;
        let is_majority = 2 * running > count;
        let awaited = mesh.revoke(round.into(), if is_majority { FOR_EVER } else { A_LOOK }).await;
        assert_eq!(awaited.len(), if is_majority { 0 } else { count - running }, "seed {seed}");
        confirmed.extend(is_majority.then_some(round));

        mesh.stop_keepers(0).await;
        if random.random() {
            mesh.keepers[0].disk = TempDir::new().unwrap();
        }
        restart_all(&mut mesh.cluster, backups.choose(&mut random)).await;
        // Those that know least come first.
        for nth in std::iter::once(0).chain((1..count).rev()) {
            mesh.start_keeper(nth);
            let roster = match nth {
                1 => Some(persist(|| mesh.admin.roster()).await),
                _ => mesh.roster_if_open().await,
            };
            for (roster, round) in
                roster.iter().flat_map(|it| confirmed.iter().map(move |round| (it, *round)))
            {
                assert!(
                    roster.revoked_certificates.contains(&round.into()),
                    "seed {seed}: key {round}"
                );
                assert!(
                    roster.labs.iter().any(|lab| lab.id.0 == round),
                    "seed {seed}: lab {round}"
                );
            }
        }
        mesh.heal().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_restore_undoes_a_removal_or_a_membership_that_most_keepers_have_saved() {
    for some in seeds().chunks(12) {
        futures::future::join_all(some.iter().copied().map(random_trial)).await;
    }
}

#[tokio::test]
async fn half_of_the_keepers_open_an_era_and_with_fewer_it_takes_the_administrator() {
    let mut mesh = Mesh::start(4, Duration::ZERO).await;
    mesh.stop_keepers(2).await;
    restart_all(&mut mesh.cluster, None).await;
    persist(|| mesh.admin.roster()).await;

    mesh.stop_keepers(1).await;
    restart_all(&mut mesh.cluster, None).await;
    let waiting_for = async || mesh.cluster.status(mesh.cluster.healed().await).waiting_for;
    eventually_ok(async || waiting_for().await.contains("of keeper-1, keeper-2, keeper-3,")).await;
    assert_eq!(mesh.roster_if_open().await, None);
    persist(|| mesh.admin.give_up_silent_keepers()).await;
    assert!(mesh.revoke(7, FOR_EVER).await.is_empty());
}

#[tokio::test]
async fn a_removal_is_not_confirmed_by_a_later_era() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    let (backup, era) = (mesh.back_up().await, persist(|| mesh.admin.era()).await);
    mesh.stop_keepers(0).await;
    persist(|| mesh.admin.revoke_certificate(7)).await;
    restart_all(&mut mesh.cluster, Some(&backup)).await;
    mesh.heal().await;
    let outcome = settled(|| mesh.admin.wait_until_heard(era, None, &[], FOR_EVER)).await;
    assert_eq!(outcome, Err(keepers::has_restarted()));
}

#[tokio::test]
async fn a_keeper_that_is_cut_off_hears_and_counts_through_a_neighbour_unless_it_knows_more() {
    for is_restored in [false, true] {
        let mut mesh = Mesh::start(3, Duration::ZERO).await;
        let backup = mesh.back_up().await;
        mesh.revoke(7, FOR_EVER).await;
        mesh.heal().await;
        mesh.stop_keepers(1).await;
        mesh.keepers[1].start(&[]);
        let mut links = JoinSet::new();
        for way in [[0, 1], [1, 0]] {
            let ([from, to], mut seen) = (way.map(|nth| mesh.keepers[nth].board.clone()), 0);
            links.spawn(async move {
                loop {
                    to.post(&from.next(&mut seen).await.signed);
                }
            });
        }
        restart_all(&mut mesh.cluster, is_restored.then_some(&backup)).await;
        if is_restored {
            let is_word = |posted: &Arc<PostedNotice>| matches!(posted.notice, Notice::Word(..));
            eventually_ok(async || mesh.keepers[0].board.all().iter().any(is_word)).await;
            sleep(A_LOOK).await;
            assert_eq!(mesh.roster_if_open().await, None);
        } else {
            persist(|| mesh.admin.revoke_replaced_tokens(vec![[9; 32]])).await;
            eventually_ok(async || mesh.keepers[1].held.as_ref().unwrap().has_token([9; 32])).await;
        }
    }
}

#[tokio::test]
async fn a_keeper_that_is_cut_off_knows_when_notices_have_passed_it_by() {
    let mut mesh = Mesh::start(3, Duration::ZERO).await;
    mesh.stop_keepers(1).await;
    let tokens = Vec::from_iter((0..100).map(|byte| [byte; 32]));
    persist(|| mesh.admin.revoke_replaced_tokens(tokens.clone())).await;
    let notices = persist(|| mesh.admin.notices()).await;
    for (nth, left_out) in [(1, 2), (2, usize::MAX)] {
        mesh.keepers[nth].start(&[]);
        let passed_on = notices.iter().enumerate().rev().filter(|(place, _)| *place != left_out);
        passed_on.for_each(|(_, notice)| mesh.keepers[nth].board.post(notice));
    }
    let [gapped, whole] = [1, 2].map(|nth| mesh.keepers[nth].held.clone().unwrap());
    eventually_ok(async || gapped.has_missed_removals()).await;
    eventually_ok(async || tokens.iter().all(|token| whole.has_token(*token))).await;
    assert!(!whole.has_missed_removals());
    mesh.keepers[1].board.post(&notices[2]);
    eventually_ok(async || !gapped.has_missed_removals()).await;
}

#[tokio::test]
async fn a_lab_whose_retirement_has_no_number_is_withheld_until_it_confirms() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    let (backup, lab) = (mesh.back_up().await, mesh.cluster.lab(0));
    record(&lab, 1).await;
    persist(|| mesh.admin.retire_deposit("lab-0", 1)).await;
    mesh.heal().await;
    restart_all(&mut mesh.cluster, Some(&backup)).await;
    let mut feed = ChangeFeed::new(mesh.admin.clone(), mesh.keepers[0].held.clone().unwrap());
    while feed.next_page().await.is_err() {}
    assert_eq!(feed.unplaced_labs(), [new_lab(0).id].into());

    let mut all = Restoration { first: 1, confirms: true, ..Restoration::default() };
    all.push(deposit(1));
    persist(|| lab.restore(all.clone(), 1)).await;
    assert_eq!(feed.next_page().await.unwrap().labs[0].retired, [1]);
    assert!(feed.unplaced_labs().is_empty());
}

#[tokio::test]
async fn namesakes_have_a_seat_each_and_the_panel_comes_to_rest() {
    let mut mesh = Mesh::start(3, Duration::ZERO).await;
    mesh.certify(Role::Aggregator, "keeper-0");
    mesh.heal().await;
    let at_rest = persist(|| mesh.admin.cursor()).await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(persist(|| mesh.admin.cursor()).await.revision, at_rest.revision);

    mesh.stop_keepers(2).await;
    assert_eq!(Vec::from_iter(mesh.revoke(7, A_LOOK).await), ["keeper-0", "keeper-2"]);
}

#[tokio::test]
async fn a_keeper_with_a_new_certificate_keeps_its_seat() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    for is_power_cut in [false, true] {
        mesh.stop_keepers(0).await;
        mesh.keepers[0].endpoint =
            mesh.cluster.endpoint(&Identity::node(Role::Gateway, "keeper-0"));
        if is_power_cut {
            restart_all(&mut mesh.cluster, None).await;
        }
        mesh.heal().await;
        assert!(mesh.revoke(7 + u64::from(is_power_cut), FOR_EVER).await.is_empty());
    }
}

#[tokio::test]
async fn namesakes_with_new_certificates_keep_a_seat_each() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    mesh.certify(Role::Aggregator, "keeper-0");
    mesh.heal().await;
    for from in [1, 0] {
        mesh.stop_keepers(from).await;
        for keeper in &mut mesh.keepers[from..] {
            let role = keeper.endpoint.identity().role;
            keeper.endpoint = mesh.cluster.endpoint(&Identity::node(role, "keeper-0"));
        }
        mesh.heal().await;
        assert!(mesh.revoke(7 + from as u64, FOR_EVER).await.is_empty());
    }
}

#[tokio::test]
async fn a_handover_waits_for_every_gateway_that_is_not_revoked_and_renews_its_revocation() {
    let mut mesh = Mesh::start(5, Duration::ZERO).await;
    let (old, gone) = (lab_identity(0), mesh.keepers[4].endpoint.identity().serial);
    let new = mesh.cluster.client(&Identity { serial: 7, generation: 1, ..old.clone() });
    let awaits = async |names: &[&str]| {
        eventually_ok(async || {
            let lacking = new.gateways_lacking_revocations(["keeper-1".into()].into()).await;
            lacking.is_ok_and(|lacking| lacking.iter().eq(names))
        })
        .await
    };
    mesh.stop_keepers(2).await;
    for Keeper { endpoint, .. } in &mesh.keepers[2..] {
        let directory = DirectoryClient::new(endpoint.clone(), mesh.cluster.addresses.clone());
        persist(|| directory.announce_leave(endpoint)).await;
    }
    awaits(&["keeper-2", "keeper-4"]).await;
    assert!(mesh.keepers[0].endpoint.has_shut_out(&old));
    persist(|| mesh.admin.give_up_silent_keepers()).await;
    restart_all(&mut mesh.cluster, None).await;
    persist(|| mesh.admin.revoke_certificate(gone)).await;
    awaits(&["keeper-2"]).await;
    mesh.start_keeper(2);
    awaits(&[]).await;
    assert!(mesh.keepers[2].endpoint.has_shut_out(&old));
}

#[tokio::test]
async fn a_gateway_confirms_no_removal_for_its_namesake() {
    let mut mesh = Mesh::start(3, Duration::ZERO).await;
    mesh.certify(Role::Gateway, "keeper-0");
    mesh.heal().await;
    mesh.stop_keepers(3).await;
    mesh.revoke(7, FOR_EVER).await;
    let era = persist(|| mesh.admin.era()).await;
    let unheard = persist(|| mesh.admin.wait_until_heard(era, None, &[], Duration::ZERO)).await;
    assert!(!unheard.have_hits_stopped && unheard.gateways.contains("keeper-0"), "{unheard:?}");
}

#[tokio::test]
async fn a_removal_waits_for_a_gateway_that_has_lost_its_seat_before_this_leaders_time() {
    let mut mesh = Mesh::start(3, Duration::ZERO).await;
    mesh.stop_keepers(2).await;
    let gone = mesh.keepers[2].endpoint.identity().serial;
    restart_all(&mut mesh.cluster, None).await;
    persist(|| mesh.admin.roster()).await;
    persist(|| mesh.admin.give_up_silent_keepers()).await;
    let era = persist(|| mesh.admin.era()).await;
    let unheard = || persist(|| mesh.admin.wait_until_heard(era, None, &[], Duration::ZERO));
    mesh.revoke(7, FOR_EVER).await;
    assert!(unheard().await.gateways.contains("keeper-2"));
    mesh.revoke(gone, FOR_EVER).await;
    eventually_ok(async || unheard().await.have_hits_stopped).await;
}

#[tokio::test]
async fn a_lab_that_a_restore_forgot_comes_back_with_its_contact() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    let backup = mesh.back_up().await;
    let lab = NewLab { contact: "hill@example.org".into(), ..new_lab(77) };
    persist(|| mesh.admin.add_labs(vec![lab.clone()])).await;
    mesh.heal().await;
    restart_all(&mut mesh.cluster, Some(&backup)).await;
    let labs = persist(|| mesh.admin.roster()).await.labs;
    assert_eq!(labs.iter().find(|it| it.id == lab.id).unwrap().contact, lab.contact);
}

#[tokio::test]
async fn a_new_leader_drops_keepers_that_stopped_before_its_time() {
    let mut mesh = Mesh::start(9, Duration::ZERO).await;
    mesh.stop_keepers(6).await;
    mesh.keepers.truncate(6);
    restart_all(&mut mesh.cluster, None).await;
    mesh.heal().await;
    mesh.stop_keepers(3).await;
    restart_all(&mut mesh.cluster, None).await;
    persist(|| mesh.admin.roster()).await;
}

#[tokio::test]
async fn a_keeper_is_unseated_until_the_panel_has_it() {
    let mut mesh = Mesh::start(1, Duration::ZERO).await;
    let both = BTreeSet::from(["keeper-0", "keeper-1"].map(String::from));
    let unseated = persist(|| mesh.admin.unseated_among(both.clone())).await;
    assert_eq!(Vec::from_iter(unseated), ["keeper-1"]);
    mesh.add_keepers(1).await;
    assert!(persist(|| mesh.admin.unseated_among(both.clone())).await.is_empty());
}

#[tokio::test]
async fn the_wait_for_seats_needs_a_panel_with_every_keeper_that_runs() {
    let cluster = Cluster::start(3, 30).await;
    let mut mesh = Mesh { keepers: Vec::new(), admin: cluster.admin(), cluster };
    let (admin, none) = (mesh.cluster.admin(), BTreeSet::new());
    let [first, second] = ["keeper-0", "keeper-1"].map(|it| BTreeSet::from([it.to_owned()]));
    let both = &first | &second;
    assert_eq!(persist(|| admin.await_seats(&none, &none, FOR_EVER)).await, none);
    assert_eq!(persist(|| admin.await_seats(&both, &none, Duration::ZERO)).await, both);
    let waiting = persist(|| admin.await_seats(&both, &first, FOR_EVER));
    assert_eq!(tokio::join!(waiting, mesh.add_keepers(1)).0, none);
    assert_eq!(persist(|| admin.await_seats(&both, &both, Duration::ZERO)).await, second);
}

#[tokio::test]
async fn a_power_cut_waits_for_no_keepers_that_have_taken_their_leave() {
    let mut mesh = Mesh::start(11, Duration::ZERO).await;
    let backup = mesh.back_up().await;
    for nth in (5..11).rev() {
        let endpoint = mesh.keepers[nth].endpoint.clone();
        let directory = DirectoryClient::new(endpoint.clone(), mesh.cluster.addresses.clone());
        persist(|| directory.announce_leave(&endpoint)).await;
        // The leader waits for only a second, which a busy machine may exceed.
        mesh.revoke(100 + nth as u64, FOR_EVER).await;
        mesh.keepers[nth].stop().await;
    }
    restart_all(&mut mesh.cluster, None).await;
    persist(|| mesh.admin.roster()).await;

    // Those that left are most of the backup's panel, and must lead it to those that stayed.
    mesh.stop_keepers(0).await;
    restart_all(&mut mesh.cluster, Some(&backup)).await;
    (5..11).for_each(|nth| mesh.start_keeper(nth));
    let waiting_for = async || mesh.cluster.status(mesh.cluster.healed().await).waiting_for;
    let stayed = "of keeper-0, keeper-1, keeper-2, keeper-3, keeper-4, or";
    eventually_ok(async || waiting_for().await.contains(stayed)).await;
    assert_eq!(mesh.roster_if_open().await, None);
}

#[tokio::test]
async fn half_of_the_keepers_confirm_nothing_though_the_others_are_revoked() {
    let mut mesh = Mesh::start(4, Duration::ZERO).await;
    mesh.stop_keepers(2).await;
    for keeper in &mesh.keepers[2..] {
        let awaited = mesh.revoke(keeper.endpoint.identity().serial, A_LOOK).await;
        assert!(awaited.contains("keeper-2") && awaited.contains("keeper-3"), "{awaited:?}");
    }
    persist(|| mesh.admin.give_up_silent_keepers()).await;
    assert!(mesh.revoke(7, FOR_EVER).await.is_empty());
}

#[tokio::test]
async fn a_notice_tells_a_keeper_the_name_of_a_researcher_and_no_lab() {
    let mesh = Mesh::start(1, Duration::ZERO).await;
    let lab = mesh.cluster.lab(0);
    record(&lab, 1).await;
    let names = ["lovelace".to_owned()];
    let researcher = NewResearcher { name: "lovelace".into(), token_hash: [9; 32] };
    let admission = Admission { researcher, is_same_person: false, expires: None };
    persist(|| mesh.admin.admit_researcher(admission.clone())).await;
    persist(|| mesh.admin.set_group("core", &names, true)).await;
    persist(|| mesh.admin.set_group("core", &names, false)).await;
    let gateway = mesh.cluster.client(&Identity::node(Role::Gateway, "other"));
    for (node, may_know) in [(gateway, true), (lab, false)] {
        let latest = persist(|| mesh.admin.cursor()).await;
        let from = Cursor::default();
        let news = loop {
            let news = persist(|| node.check_in(NodeStatus::default(), from, Duration::ZERO)).await;
            if news.cursor.revision >= latest.revision {
                break news;
            }
        };
        assert_eq!(news.notices.concat().windows(8).any(|it| it == b"lovelace"), may_know);
    }
}

#[tokio::test]
async fn a_handover_in_a_lab_of_three_waits_for_both_other_nodes() {
    let mesh = Mesh::start(1, Duration::ZERO).await;
    let key = |name, serial| Identity { serial, ..Identity::lab(name, spectra::LabId(0), "lab-0") };
    let keys = [key("a", 71), key("b", 72), key("c", 73), key("further", 74)];
    let hear = async |node: &DirectoryClient| {
        let check_in = |cursor| node.check_in(NodeStatus::default(), cursor, Duration::ZERO);
        let cursor = persist(|| check_in(Cursor::default())).await.cursor;
        persist(|| check_in(cursor)).await;
    };
    let [new, b, c, further] = keys.each_ref().map(|key| mesh.cluster.client(key));
    let unaware = async |peers| persist(|| new.unaware_of_revocations([].into(), peers)).await;
    eventually_ok(async || unaware(&[]).await.is_empty()).await;
    hear(&c).await;
    hear(&further).await;
    assert_eq!(Vec::from_iter(unaware(&keys[1..3]).await), ["b"]);
    hear(&b).await;
    assert!(unaware(&keys[1..3]).await.is_empty());
}

//! A real folder and a real directory of one replica, with a backup of each.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use directory::{Delta, DirectoryClient, Replica, ReplicaConfig};
use net::{Endpoint, Identity, Role};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::login::granting::Granted;
use crate::login::provider::Person;
use crate::login::settings::tests::SETTINGS;
use crate::login::settings::{FILE, LoginSettings};
use crate::{AdminFolder, Intake, IntakeReport, Settings, TakenNames};

pub struct Stage {
    root: TempDir,
    pub folder: AdminFolder,
    replica: Option<Runtime>,
    own: Endpoint,
    /// It gives records back after a restore, as gateways do.
    keeper: DirectoryClient,
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

impl Stage {
    pub async fn new() -> Stage {
        let root = TempDir::new().unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
        let (path, address) = (root.path().join("admin"), format!("{host}:7100"));
        let settings = |count| Settings {
            directory: vec![address.clone(); count],
            registrar: None,
            registrar_listen: None,
            leaves: Vec::new(),
        };
        AdminFolder::found(&path, settings(3)).unwrap();
        settings(1).save(&path).unwrap();
        fs::write(path.join(FILE), SETTINGS).unwrap();
        let folder = AdminFolder::open(&path).unwrap();
        let [own, keeper] =
            [(Role::Directory, "directory-0"), (Role::Gateway, "gateway")].map(|(role, name)| {
                let keys =
                    folder.authority().unwrap().issue(&Identity::node(role, name), &[]).unwrap();
                Endpoint::new(&keys.save(&root.path().join(name)).unwrap()).unwrap()
            });
        let keeper = DirectoryClient::new(keeper, vec![address]);
        let mut stage = Stage { root, folder, replica: None, own, keeper };
        stage.start().await;
        stage
    }

    async fn start(&mut self) {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let config = ReplicaConfig::new(0, self.folder.settings.directory.clone());
        let config = ReplicaConfig { head_start: Duration::ZERO, ..config };
        let (own, data) = (self.own.clone(), self.root.path().join("data"));
        runtime.spawn(async move {
            let replica = Replica::open(config, own, &data, None).await.unwrap();
            replica.run(std::future::pending()).await.unwrap();
        });
        self.replica = Some(runtime);
        let serves =
            async { while self.folder.directory().await.unwrap().researchers().await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(120), serves).await.expect("the directory serves");
    }

    pub async fn stop(&mut self) {
        let replica = self.replica.take();
        tokio::task::spawn_blocking(|| drop(replica)).await.unwrap();
    }

    pub fn back_up(&self, what: &str) {
        copy(&self.root.path().join(what), &self.root.path().join(format!("{what}.backup")));
    }

    pub fn restore(&self, what: &str) {
        copy(&self.root.path().join(format!("{what}.backup")), &self.root.path().join(what));
    }

    pub async fn restore_directory(&mut self) {
        let mut all = Delta::default();
        self.folder.directory().await.unwrap().read_on(&mut all).await.unwrap();
        self.stop().await;
        self.restore("data");
        self.start().await;
        self.keeper.give_back(&all.revocations).await.unwrap();
    }

    /// Each row has a name, an address, groups and a date.
    pub async fn list(&self, rows: &str, taken_names: TakenNames) -> anyhow::Result<IntakeReport> {
        let sheet = self.sheet(rows);
        let intake = Intake { sheet, groups: Vec::new(), expires: None, taken_names };
        self.folder.list_for_login(&intake).await
    }

    pub fn sheet(&self, rows: &str) -> std::path::PathBuf {
        let sheet = self.root.path().join("people.csv");
        fs::write(&sheet, format!("name,email,groups,expires\n{}\n", rows.trim_end())).unwrap();
        sheet
    }

    /// An error is the reason that the person is given.
    pub async fn log_in(
        &self,
        subject: &str,
        address: &str,
        has_claim: bool,
    ) -> Result<Granted, String> {
        let person = Person {
            issuer: "here".into(),
            subject: subject.into(),
            address: Some(address.into()),
            has_admitting_claim: has_claim,
            is_claim_left_out: false,
        };
        let (settings, directory) =
            (LoginSettings::parse(SETTINGS).unwrap(), self.folder.directory().await.unwrap());
        let granted = self.folder.grant(&person, &settings, &directory, |_| Ok(())).await;
        granted.map_err(|error| error.downcast::<api::Problem>().unwrap().detail)
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.replica.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

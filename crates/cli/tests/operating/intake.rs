//! Many researchers from a sheet, and the log of what the administrator did.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::operator::*;

const ADD: &str = "admin add-researchers people.csv --tokens tokens.csv";

impl Operator {
    fn write_people(&self, rows: &str) {
        fs::write(self.path("people.csv"), format!("name;email;groups;expires\r\n{rows}")).unwrap();
    }

    fn token_in(&self, file: &str, name: &str) -> String {
        let text = fs::read_to_string(self.path(file)).unwrap();
        let row = text.lines().find(|row| row.starts_with(&format!("{name},"))).unwrap();
        row.rsplit(',').next().unwrap().to_owned()
    }

    pub fn list(&self, command: &str, field: &str) -> Vec<Value> {
        let all: Value = serde_json::from_str(&self.run(command)).unwrap();
        all[field].as_array().unwrap().clone()
    }

    fn researchers(&self) -> Vec<Value> {
        self.list("admin researchers --json", "researchers")
    }

    async fn await_status(&self, token: &str, status: u16) {
        let query = self.write_run();
        for gateway in 0..self.mesh.file.gateways.len() {
            let ask = async || self.search_as(gateway, token, &query).await.0;
            eventually("the gateway knows", ask, |seen| *seen == status).await;
        }
    }
}

#[tokio::test]
async fn three_thousand_researchers_are_added_and_a_repetition_undoes_nothing() {
    let operator = Operator::of_labs(1).await;
    let rows: String =
        (0..3000).map(|n| format!("r{n};=r{n}@a.example;g{};2231-12-31\r\n", n % 7)).collect();
    operator.write_people(&rows);
    let before = operator.researchers().len();
    operator.run(ADD);
    let all = operator.researchers();
    assert_eq!(all.len(), before + 3000);
    assert!(
        all.contains(&json!({"name": "r8", "groups": ["g1"], "expires": "2232-01-01T00:00:00Z"}))
    );
    assert_eq!(operator.path("tokens.csv").metadata().unwrap().mode() & 0o777, 0o600);
    let token = |name| operator.token_in("tokens.csv", name);
    operator.await_status(&token("r2999"), 200).await;
    assert!(!operator.any_file_holds("mesh", &token("r2999")));
    assert!(!operator.any_file_holds("tokens.csv", ",=r"));

    operator.run("admin revoke-researcher r1");
    operator.run("admin add-researcher r2 --replace");
    operator.run("admin remove-from-group g3 r3");
    assert!(operator.fail("admin add-researcher r4").contains("has or had"));
    let (all, saved) = (operator.researchers(), fs::read(operator.path("tokens.csv")).unwrap());
    operator.write_people(&(rows + "zoe\n"));
    operator.run(ADD);
    operator.run(&format!("{ADD} --replace"));
    assert_eq!(operator.researchers().split_last().unwrap().1, all);
    assert!(fs::read(operator.path("tokens.csv")).unwrap().starts_with(&saved));
    operator.await_status(&token("zoe"), 200).await;
    operator.await_status(&token("r1"), 401).await;
    operator.await_status(&token("r2"), 401).await;

    let acts = operator.list("admin log r4 --json", "acts");
    let outcomes = Vec::from_iter(acts.iter().map(|act| &act["outcome"].as_str().unwrap()[..4]));
    assert_eq!(outcomes, ["done", "fail"]);
    assert_eq!(operator.list("admin log --json", "acts").len(), 7);
}

#[tokio::test]
async fn one_faulty_row_adds_nobody() {
    let operator = Operator::of_labs(1).await;
    let old = operator.run("admin add-researcher ada");
    operator.run("admin add-researcher gone");
    operator.run("admin revoke-researcher gone");
    operator.write_people("gone\n");
    assert!(operator.fail(&format!("{ADD} --replace")).contains("was revoked"));
    // Now only the directory knows of that name.
    fs::remove_file(operator.path("mesh/researchers/gone.toml")).unwrap();
    let before = operator.researchers();
    for (row, words) in [
        ("Bo", "line 3: Bo is in line 2 too"),
        ("Cy Young", "\"Cy Young\" cannot be a name"),
        ("cy;;;3/4/2231", "YYYY-MM-DD"),
        ("cy;;;2001-01-01", "in the past"),
        ("cy;;a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p,q", "more than 16 groups"),
        ("gone", "has or had the name gone"),
        ("ada", "--skip-existing"),
    ] {
        operator.write_people(&format!("bo\n{row}\n"));
        let complaint = operator.fail(ADD);
        assert!(complaint.contains(words), "{complaint}");
        assert!(!operator.path("tokens.csv").exists());
    }
    assert!(
        operator
            .fail("admin add-researchers people.csv --tokens people.csv")
            .contains("a new file")
    );
    assert_eq!(operator.researchers(), before);

    operator.run(&format!("{ADD} --skip-existing"));
    operator.await_status(&operator.token_in("tokens.csv", "bo"), 200).await;
    operator.await_status(&old, 200).await;
    // As if the command had been killed just after the directory had done its part.
    fs::remove_dir_all(operator.path("mesh/intakes")).unwrap();
    operator.run(&format!("{ADD} --skip-existing"));
    operator.run("admin add-researchers people.csv --tokens new.csv --replace");
    operator.await_status(&operator.token_in("new.csv", "ada"), 200).await;
    operator.await_status(&old, 401).await;
    operator.await_status(&operator.token_in("tokens.csv", "bo"), 401).await;
}

#[tokio::test]
async fn a_sync_lists_those_who_have_left_and_revokes_them_only_when_told_to() {
    let operator = Operator::of_labs(1).await;
    operator.write_people("ada\nbo;;hill\ncy\n");
    operator.run(ADD);
    let robot = operator.run("admin add-researcher robot --group services");
    let (ada, bo) = (operator.token_in("tokens.csv", "ada"), operator.token_in("tokens.csv", "bo"));
    fs::remove_file(operator.path("tokens.csv")).unwrap();
    let (sync, before) = (format!("{ADD} --sync --keep-group services"), operator.researchers());

    operator.write_people("ada\ndee\n");
    let asked = operator.command(&sync).stdin(Stdio::null()).output().unwrap();
    let listed = String::from_utf8(asked.stdout).unwrap();
    assert!(!asked.status.success() && listed.contains("  bo\n  cy\n"), "{listed}");
    assert!(!listed.contains("ada") && !listed.contains("robot"), "{listed}");
    assert!(operator.fail(&format!("{sync},servces --yes")).contains("servces"));
    for (rows, words) in [("", "lists nobody"), ("Ada\n", "added as ada"), ("A B\n", "line 2")] {
        operator.write_people(rows);
        assert!(operator.fail(&format!("{sync} --yes")).contains(words));
    }
    assert_eq!(operator.researchers(), before);

    operator.write_people("ada\ndee\n");
    let mut answered = operator.command(&sync).stdin(Stdio::piped()).spawn().unwrap();
    answered.stdin.take().unwrap().write_all(b"y\n").unwrap();
    assert!(answered.wait().unwrap().success());
    let names = || Vec::from_iter(operator.researchers().iter().map(|it| it["name"].clone()));
    assert_eq!(names(), ["ada", "dee", "robot"]);
    operator.await_status(&bo, 401).await;
    for token in [ada, robot, operator.token_in("tokens.csv", "dee")] {
        operator.await_status(&token, 200).await;
    }
    assert_eq!(operator.list("admin log cy --json", "acts").len(), 2);

    // An old sheet lets nobody back in, and there is nothing to ask.
    operator.write_people("ada\nbo\ndee\n");
    operator.run(&sync);
    assert_eq!(names(), ["ada", "dee", "robot"]);
}

#[tokio::test]
async fn an_extended_token_works_again_unless_it_was_revoked() {
    let operator = Operator::of_labs(1).await;
    let folder = admin::AdminFolder::open(&operator.path("mesh")).unwrap();
    let expired = async |name| folder.add_researcher(name, false, Some(1)).await.unwrap().secret;
    let (ada, bo) = (expired("ada").await, expired("bo").await);
    // Once the gateways know the last token, they know the others too.
    operator.await_status(&operator.run("admin add-researcher cy"), 200).await;
    operator.await_status(&ada, 401).await;
    operator.run("admin revoke-researcher bo");
    let before = operator.researchers();
    for name in ["bo", "nobody"] {
        let complaint = operator.fail(&format!("admin extend-tokens ada {name} --expires 9"));
        assert!(complaint.contains(&format!("named {name}")), "{complaint}");
    }
    assert_eq!(operator.researchers(), before);

    operator.run("admin extend-tokens ada --expires 9");
    operator.await_status(&ada, 200).await;
    operator.write_people("ada;;;2231-12-31\nbo;;;2231-12-31\ncy;;;2231-12-31\n");
    operator.run("admin extend-tokens --sheet people.csv");
    operator.run("admin extend-tokens ada --expires 9");
    let ends = Vec::from_iter(operator.researchers().iter().map(|it| it["expires"].clone()));
    assert_eq!(ends[..2], [json!("2232-01-01T00:00:00Z"), Value::Null]);
    operator.await_status(&bo, 401).await;
    operator.run("admin revoke-researcher ada");
    operator.await_status(&ada, 401).await;
}

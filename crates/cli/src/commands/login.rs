//! `spectramesh login`: a researcher's token, from the consortium's provider of logins.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use client::login::{LoginService, SavedLogin, await_gateways};
use client::printable;
use time::UtcDateTime;

#[derive(clap::Args)]
pub struct Arguments {
    /// The address of the mesh's login service. By default, that of your last login.
    url: Option<String>,
    /// A certificate authority to trust beside the system's, as PEM [env: SPECTRAMESH_CA]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// For how long to keep trying while the provider or the mesh fails, once you have a code.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    retry_for: u64,
    /// Do not log in, but print the saved token, or a link that opens the web page with it.
    #[arg(long, value_name = "WHAT", conflicts_with_all = ["url", "ca", "retry_for"])]
    print: Option<Printed>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Printed {
    Token,
    Link,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.print {
        Some(what) => print(what)?,
        None => log_in(arguments).await?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print(what: Printed) -> anyhow::Result<()> {
    let saved = SavedLogin::find(None)?.context("run `spectramesh login URL` first")?;
    let text = match what {
        Printed::Token => saved.token,
        Printed::Link => {
            format!("{}/#token={}", saved.urls.first().context("no gateway")?, saved.token)
        }
    };
    println!("{}", printable(&text));
    Ok(())
}

async fn log_in(arguments: Arguments) -> anyhow::Result<()> {
    let (url, earlier_ca) = match arguments.url {
        Some(url) => (url, None),
        None => (SavedLogin::load()?.map(|last| (last.service, last.ca))).context(
            "give the address of the mesh's login service, as in `spectramesh login \
             https://admin.example:7700`",
        )?,
    };
    let exported = std::env::var_os("SPECTRAMESH_CA").filter(|it| !it.is_empty());
    let ca = arguments.ca.or(earlier_ca).or(exported.map(PathBuf::from));
    let found = |file: PathBuf| {
        file.canonicalize().with_context(|| format!("cannot read {}", file.display()))
    };
    let ca = ca.map(found).transpose()?;
    SavedLogin::prepare()?;

    let service = LoginService { url: &url, ca: ca.as_deref() };
    let challenge = service.begin().await?;
    let (page, code) = (printable(&challenge.verification_uri), printable(&challenge.user_code));
    eprintln!("In a browser on any machine, open {page} and enter the code {code}");
    if let Some(link) = &challenge.verification_uri_complete {
        eprintln!("Or open {} and check that it shows this code.", printable(link));
    }
    let grant = service.finish(&challenge, Duration::from_secs(arguments.retry_for)).await?;

    let login = SavedLogin { service: url, ca, grant };
    let file = login.save()?;
    let end = super::admin::written(UtcDateTime::from_unix_timestamp(login.grant.expires)?);
    let name = printable(&login.grant.name);
    if let Some(credentials) = login.credentials(None)?
        && !await_gateways(&credentials).await
    {
        let gateways = credentials.urls.join(", ");
        eprintln!("warning: no gateway has accepted the token yet ({})", printable(&gateways));
    }
    println!("Logged in as {name} until {end}. The token is in {}.", file.display());
    println!(
        "Commands and Python use it from now on. For the web page: spectramesh login --print link"
    );
    if std::env::var_os("SPECTRAMESH_TOKEN").is_some_and(|it| !it.is_empty()) {
        eprintln!("warning: SPECTRAMESH_TOKEN is set, and is used in place of this login");
    }
    Ok(())
}

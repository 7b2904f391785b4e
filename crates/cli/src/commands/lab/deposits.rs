//! `spectramesh lab deposits`: what a lab has deposited.

use std::process::ExitCode;

use api::DepositRecord;
use client::report::printable;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let list = runtime.block_on(lab.deposits())?;
    if arguments.json {
        println!("{}", serde_json::to_string(&list)?);
        return Ok(ExitCode::SUCCESS);
    }
    println!("deposit     spectra  digest        month    name");
    for DepositRecord {
        deposit,
        name,
        spectra,
        unidentified,
        deposited,
        digest,
        retired,
        withdrawn,
        restore,
        earlier_revision,
        ..
    } in &list.deposits
    {
        let remark = match restore {
            _ if *withdrawn => "(withdrawn)".to_owned(),
            _ if *retired => "  (retired)".to_owned(),
            Some(reason) => format!("  (DEPOSIT THIS FILE AGAIN: {})", printable(reason)),
            None if *earlier_revision => "  (read by an earlier revision)".to_owned(),
            None => String::new(),
        };
        let name = if name.is_empty() && !withdrawn { "(name unknown)" } else { name };
        let unidentified = unidentified.filter(|&count| count > 0 && !retired);
        let unidentified =
            unidentified.map(|it| format!("  ({it} unidentified)")).unwrap_or_default();
        let (month, name) = (printable(deposited.as_deref().unwrap_or("unknown")), printable(name));
        println!(
            "{deposit:7}  {spectra:10}  {digest:12.12}  {month:7}  {name}{unidentified}{remark}"
        );
    }
    let live = list.deposits.iter().filter(|record| !record.retired);
    let spectra: u64 = live.clone().map(|record| record.spectra).sum();
    println!("{} has {spectra} spectra in {} deposits.", list.lab, live.clone().count());
    let earlier = live.filter(|record| record.earlier_revision).count();
    if earlier > 0 {
        println!(
            "An earlier revision of the readers made {earlier} of them. `spectramesh deposit \
             --replace` makes a deposit again if its files are now read otherwise."
        );
    }
    for file in &list.set_aside {
        println!("Set aside: {}  {}", printable(&file.digest), printable(&file.name));
    }
    if !list.set_aside.is_empty() {
        println!(
            "These files have no number, and are not searched. Send each again, or run `spectramesh \
             lab settle --adopt` if all are this lab's and wanted."
        );
    }
    if list.unchecked > 0 {
        println!("{} are still to be checked for corruption; ask again later.", list.unchecked);
    }
    Ok(ExitCode::SUCCESS)
}

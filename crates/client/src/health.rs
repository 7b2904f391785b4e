//! Asking a node on this machine for its `/healthz`.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use crate::{Credentials, printable};

const PATIENCE: Duration = Duration::from_secs(5);

pub enum Health {
    Well,
    Unwell(String),
    /// The port is open, and no answer came.
    Mute,
    NotListening,
}

/// For HTTPS, `tls` has a name on the node's certificate and the file of its authority.
pub async fn ask_health(address: SocketAddr, tls: Option<(&str, &Path)>) -> Health {
    let authority = tls.map(|(_, authority)| authority.to_owned());
    let trust = Credentials { authority, ..Credentials::new(Vec::new(), "") };
    let builder = match trust.tls_config(tls.is_some()) {
        Ok(config) => reqwest::Client::builder().tls_backend_preconfigured(config),
        Err(error) => return Health::Unwell(error.to_string()),
    };
    let (builder, url) = match tls {
        Some((host, _)) => {
            (builder.resolve(host, address), format!("https://{host}:{}/healthz", address.port()))
        }
        None => (builder, format!("http://{address}/healthz")),
    };
    let builder = builder.no_proxy().redirect(reqwest::redirect::Policy::none()).timeout(PATIENCE);
    let asking = async {
        let response = builder.build()?.get(url).send().await?;
        reqwest::Result::Ok((response.status(), response.bytes().await?))
    };
    match asking.await {
        Ok((status, _)) if status.is_success() => Health::Well,
        Ok((status, body)) => match serde_json::from_slice::<api::Problem>(&body) {
            Ok(problem) => Health::Unwell(printable(&problem.detail).to_string()),
            Err(_) => Health::Unwell(status.to_string()),
        },
        Err(error) if error.is_timeout() => Health::Mute,
        Err(_) if tokio::net::TcpStream::connect(address).await.is_err() => Health::NotListening,
        Err(_) => Health::Unwell("no connection to its own port can be set up".to_owned()),
    }
}

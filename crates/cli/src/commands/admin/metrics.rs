//! `spectramesh admin metrics`: the whole mesh as one target for Prometheus.

use std::path::PathBuf;

use admin::{AdminFolder, Exporter};
use net::http::TlsFiles;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7600")]
    listen: String,
    /// A certificate for HTTPS, in PEM. Any address but a loopback one needs it.
    #[arg(long, value_name = "FILE", requires = "key")]
    certificate: Option<PathBuf>,
    /// That certificate's key.
    #[arg(long, value_name = "FILE", requires = "certificate")]
    key: Option<PathBuf>,
}

impl Arguments {
    pub async fn serve(self, folder: AdminFolder) -> anyhow::Result<()> {
        let (exporter, stop) = (Exporter::new(folder)?, node::stop_signal()?);
        let tls =
            self.certificate.zip(self.key).map(|(certificate, key)| TlsFiles { certificate, key });
        let listener = exporter.listen(&self.listen, tls).await?;
        let token_file = exporter.token_file.display();
        println!("Serving {}/metrics to those who show the token in {token_file}.", listener.url());
        exporter.serve(listener, stop).await;
        Ok(())
    }
}

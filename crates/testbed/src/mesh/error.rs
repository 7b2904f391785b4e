use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum LaunchError {
    #[error("{0}")]
    Options(String),
    #[error("{0} holds a mesh made with {1}; give the same, or use another folder")]
    OtherMesh(PathBuf, String),
    #[error("a mesh is already running in {0}")]
    AlreadyUp(PathBuf),
    #[error("port {0} is in use; a node of this mesh that was started by hand may still run")]
    PortBusy(u16),
    #[error("there are no {0} free ports in a row; stop another mesh, or give --base-port")]
    NoPorts(u16),
    #[error("cannot use {0}")]
    File(PathBuf, #[source] std::io::Error),
    #[error("{node} stopped while the mesh was starting; its log ends:\n{log}")]
    NodeStopped { node: String, log: String },
    #[error("the mesh stopped making progress: {0}; see the node.log files under its folder")]
    NotReady(String),
    #[error(transparent)]
    DataDir(anyhow::Error),
    #[error("cannot fill a lab")]
    Prefill(#[from] library::Error),
    #[error(transparent)]
    Net(#[from] net::NetError),
    #[error(transparent)]
    MeshFile(#[from] api::MeshFileError),
}

impl LaunchError {
    pub(super) fn at(path: &Path) -> impl FnOnce(std::io::Error) -> LaunchError {
        move |error| LaunchError::File(path.to_owned(), error)
    }
}

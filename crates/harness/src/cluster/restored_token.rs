//! The operator token that `store init` issues in a restore, which is the only one that works afterwards.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::{Manifest, Role};

/// The file in a data directory that holds the token.
const TOKEN_FILE_NAME: &str = "operator.token";
/// The file in a data directory that holds the path of the token's file instead.
const TOKEN_PATH_FILE_NAME: &str = "operator-token-path";

pub(super) struct RestoredToken {
    pub secret: String,
    /// The file in the data directory that has led to the token.
    pub source_path: PathBuf,
}

/// Returns `None` unless a restore has left a token in a store's data directory.
pub(super) fn find_restored_token(manifest: &Manifest) -> Result<Option<RestoredToken>> {
    let paths = (manifest.iter_nodes(Role::Store))
        .flat_map(|node| [TOKEN_FILE_NAME, TOKEN_PATH_FILE_NAME].map(|name| node.data_directory.join(name)));
    // A directory that has not been emptied may hold the token of an earlier restore.
    let dated_paths = paths.filter_map(|path| Some((path.metadata().ok()?.modified().ok()?, path)));
    let Some((_, source_path)) = dated_paths.max() else { return Ok(None) };
    let token_path = match source_path.ends_with(TOKEN_PATH_FILE_NAME) {
        true => fs::read_to_string(&source_path)?.into(),
        false => source_path.clone(),
    };
    let secret = fs::read_to_string(&token_path).with_context(|| {
        format!(
            "cannot read the restore's operator token from {}; or delete {}, and set `token` in cluster.json",
            token_path.display(),
            source_path.display()
        )
    })?;
    Ok(Some(RestoredToken { secret: secret.trim().to_owned(), source_path }))
}

//! The option with which a command writes a policy, address set or VM that another system owns.

use anyhow::Result;
use clap::Args;
use epochwall_client::types::Change;
use epochwall_client::{ClientError, MAX_SOURCE_REVISION, WriteOptions};

use super::Context;
use super::progress::WaitArgs;

#[derive(Args, Default)]
pub struct SourceArgs {
    /// The revision in the system that owns the resource; a patch or update must exceed the stored one by 1
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_SOURCE_REVISION))]
    source_revision: Option<u64>,
}

impl SourceArgs {
    pub fn is_given(&self) -> bool {
        self.source_revision.is_some()
    }

    /// Returns `options` with the source revision and the store's present history.
    pub async fn extend_options(&self, context: &Context, options: &WriteOptions) -> Result<WriteOptions, ClientError> {
        let if_history = if self.is_given() { context.client.get_identity().await?.history } else { None };
        Ok(WriteOptions { source_revision: self.source_revision, if_history, ..options.clone() })
    }
}

/// The options of a write of one policy, address set or VM.
#[derive(Args)]
pub struct ResourceWriteArgs {
    #[command(flatten)]
    source: SourceArgs,
    #[command(flatten)]
    wait: WaitArgs,
}

impl ResourceWriteArgs {
    /// See [`WaitArgs::submit`].
    pub async fn submit(
        &self,
        context: &Context,
        write: impl AsyncFn(&WriteOptions) -> Result<Change, ClientError>,
    ) -> Result<Change> {
        let write = async |options: &WriteOptions| write(&self.source.extend_options(context, options).await?).await;
        self.wait.submit(context, None, write).await
    }
}

/// Returns the text that follows a version.
pub fn format_source_revision(source_revision: Option<u64>) -> String {
    source_revision.map(|value| format!(" (source revision {value})")).unwrap_or_default()
}

//! `epochwall transaction`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::Subcommand;
use epochwall_client::WriteOptions;
use epochwall_client::types::Transaction;
use epochwall_policy::files;

use super::Context;
use super::output::format_quantity;
use super::progress::{WaitArgs, format_change};

#[derive(Subcommand)]
pub enum TransactionCommand {
    /// Make the writes in a file at one revision, or none of them, and wait until they are enforced
    Apply {
        /// The JSON body of `POST /v1/transactions`, or - for standard input
        file: PathBuf,
        /// The `history` of `token whoami --json` from before the file was computed; source revisions need it after a restore
        #[arg(long, value_name = "HISTORY")]
        if_history: Option<String>,
        #[command(flatten)]
        wait: WaitArgs,
    },
}

impl TransactionCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let Self::Apply { file, if_history, wait } = self;
        let transaction: Transaction =
            files::parse_json_document(&files::read_text(&file)?).with_context(|| file.display().to_string())?;
        let submit = async |options: &WriteOptions| {
            let options = WriteOptions { if_history: if_history.clone(), ..options.clone() };
            context.client.submit_transaction(&transaction, &options).await
        };
        let change = wait.submit(context, None, submit).await?;
        let write_count = format_quantity(transaction.writes.len(), "write");
        context.print(&change, |change| format!("{write_count}: {}", format_change(change)))
    }
}

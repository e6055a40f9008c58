//! The `epochwall certificate` command.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use epochwall_policy::Id;

use super::authority::{DEFAULT_AUTHORITY_VALIDITY_DAYS, DEFAULT_NODE_VALIDITY_DAYS};
use super::{AUTHORITY_NAME, Authority, CertificateRequest, describe_certificates, get_certificate_path, get_key_path};
use crate::Role;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum CertificateCommand {
    /// Create a certificate authority (ca.pem and ca.key); an existing one is never overwritten
    CreateAuthority {
        /// Directory for ca.pem and ca.key
        #[arg(long, value_name = "DIRECTORY")]
        authority_directory: PathBuf,
        /// Days until the authority expires
        #[arg(long, default_value_t = DEFAULT_AUTHORITY_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
        validity_days: u16,
    },
    /// Issue node certificates (ID.pem and ID.key)
    Issue(IssueArguments),
    /// Print each certificate of a PEM file as one line of JSON
    Show {
        /// PEM file with one or more certificates
        file: PathBuf,
    },
}

#[derive(Clone, Debug, clap::Args)]
pub struct IssueArguments {
    /// Directory with ca.pem and ca.key
    #[arg(long, value_name = "DIRECTORY")]
    authority_directory: PathBuf,
    /// Directory for the issued files and a copy of ca.pem [default: the authority directory]
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Role of the nodes
    #[arg(long)]
    role: Role,
    /// DNS name or IP address at which HTTPS clients reach the store; repeatable, required for stores
    #[arg(long = "name", value_name = "NAME", value_delimiter = ',', required_if_eq("role", "store"))]
    names: Vec<String>,
    /// Days until the certificates expire, at most the authority's remaining validity
    #[arg(long, default_value_t = DEFAULT_NODE_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    validity_days: u16,
    /// Replace existing certificates and keys of these ids
    #[arg(long)]
    replace: bool,
    /// Node ids; an agent's id is the id of its host
    #[arg(value_name = "ID", required = true)]
    ids: Vec<Id>,
}

/// Runs the command and prints one line of JSON for each certificate that it created or read.
pub fn run(command: CertificateCommand) -> Result<()> {
    match command {
        CertificateCommand::CreateAuthority { authority_directory, validity_days } => {
            Authority::create_with_validity(&authority_directory, validity_days)?;
            print_certificates(&get_certificate_path(&authority_directory, AUTHORITY_NAME))
        }
        CertificateCommand::Issue(arguments) => issue_certificates(arguments),
        CertificateCommand::Show { file } => print_certificates(&file),
    }
}

fn issue_certificates(arguments: IssueArguments) -> Result<()> {
    let IssueArguments { authority_directory, output_directory, role, names, validity_days, replace, ids } = arguments;
    let authority = Authority::load(&authority_directory)?;
    let output_directory = output_directory.unwrap_or(authority_directory);
    // Everything is checked first, so that a refused command writes nothing.
    let mut requests = Vec::with_capacity(ids.len());
    for id in ids {
        let paths = [get_certificate_path, get_key_path].map(|get_path| get_path(&output_directory, id.as_str()));
        let request = CertificateRequest { role, id, names: names.clone(), validity_days };
        request.create_parameters()?;
        for path in paths {
            ensure!(replace || !path.exists(), "{} already exists; pass --replace to replace it", path.display());
        }
        requests.push(request);
    }
    for request in requests {
        print_certificates(&authority.issue_files(&request, &output_directory)?.certificate_file)?;
    }
    Ok(())
}

fn print_certificates(path: &Path) -> Result<()> {
    for description in describe_certificates(path)? {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&description)?)?;
    }
    Ok(())
}

//! The `epochwall certificate` command.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_policy::Id;
use epochwall_transport::Role;
use epochwall_transport::certificates::{
    AUTHORITY_NAME, CertificateRequest, DEFAULT_NODE_VALIDITY_DAYS, convert_days, describe_certificates,
    get_certificate_path, get_key_path,
};

use crate::authority::{Authority, DEFAULT_AUTHORITY_VALIDITY_DAYS};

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
    /// Replace node certificates and keys, keeping role, id and names; running nodes load them without a restart
    Rotate(RotateArguments),
    /// Print each certificate of a PEM file as one line of JSON
    Show {
        /// PEM file with one or more certificates
        file: PathBuf,
    },
}

#[derive(Clone, Debug, clap::Args)]
struct SigningArguments {
    /// Directory with ca.pem and ca.key
    #[arg(long, value_name = "DIRECTORY")]
    authority_directory: PathBuf,
    /// Directory for the nodes' files and a copy of ca.pem [default: the authority directory]
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    /// Days until the certificates expire, at most the authority's remaining validity
    #[arg(long, default_value_t = DEFAULT_NODE_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    validity_days: u16,
    /// Like --validity-days, in any unit, such as 12h or 60s. Each automatic renewal is valid for as long
    #[arg(long, value_name = "DURATION", value_parser = parse_validity, conflicts_with = "validity_days")]
    validity: Option<Duration>,
    /// Node ids; an agent's id is the id of its host
    #[arg(value_name = "ID", required = true)]
    ids: Vec<Id>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct IssueArguments {
    #[command(flatten)]
    signing: SigningArguments,
    /// Role of the nodes
    #[arg(long)]
    role: Role,
    /// DNS name or IP address at which HTTPS clients reach the store; repeatable, required for stores
    #[arg(long = "name", value_name = "NAME", value_delimiter = ',', required_if_eq("role", "store"))]
    names: Vec<String>,
    /// Replace existing certificates and keys of these ids
    #[arg(long)]
    replace: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RotateArguments {
    #[command(flatten)]
    signing: SigningArguments,
}

/// Runs the command and prints one line of JSON for each certificate that it created or read.
pub fn run_command(command: CertificateCommand) -> Result<()> {
    match command {
        CertificateCommand::CreateAuthority { authority_directory, validity_days } => {
            Authority::create_with_validity(&authority_directory, validity_days)?;
            print_certificates(&get_certificate_path(&authority_directory, AUTHORITY_NAME))
        }
        CertificateCommand::Issue(IssueArguments { signing, role, names, replace }) => {
            signing.issue_certificates(|id, directory| {
                for path in [get_certificate_path, get_key_path].map(|get_path| get_path(directory, id.as_str())) {
                    ensure!(
                        replace || !path.exists(),
                        "{} already exists; pass --replace to replace it",
                        path.display()
                    );
                }
                Ok(CertificateRequest::new(role, id).with_names(&names))
            })
        }
        CertificateCommand::Rotate(RotateArguments { signing }) => signing.issue_certificates(|id, directory| {
            let path = get_certificate_path(directory, id.as_str());
            let current = describe_certificates(&path)?.swap_remove(0);
            let role = current.role.filter(|_| current.id.as_ref() == Some(&id));
            let role = role.with_context(|| format!("{} is not a certificate of node {id}", path.display()))?;
            Ok(CertificateRequest::new(role, id).with_names(current.names))
        }),
        CertificateCommand::Show { file } => print_certificates(&file),
    }
}

impl SigningArguments {
    /// `create_request` receives each id and the output directory.
    fn issue_certificates(self, create_request: impl Fn(Id, &Path) -> Result<CertificateRequest>) -> Result<()> {
        let Self { authority_directory, output_directory, validity_days, validity, ids } = self;
        let validity = validity.unwrap_or(convert_days(validity_days));
        let authority = Authority::load(&authority_directory)?;
        let output_directory = output_directory.unwrap_or(authority_directory);
        // Everything is checked first, so that a refused command writes nothing.
        let mut requests = Vec::with_capacity(ids.len());
        for id in ids {
            let request = CertificateRequest { validity, ..create_request(id, &output_directory)? };
            request.create_parameters()?;
            requests.push(request);
        }
        for request in requests {
            print_certificates(&authority.issue_files(&request, &output_directory)?.certificate_file)?;
        }
        Ok(())
    }
}

fn parse_validity(text: &str) -> Result<Duration> {
    let validity = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(5)..=convert_days(u16::MAX)).contains(&validity), "expected 5s to 65535d");
    Ok(validity)
}

fn print_certificates(path: &Path) -> Result<()> {
    for description in describe_certificates(path)? {
        writeln!(std::io::stdout(), "{}", serde_json::to_string(&description)?)?;
    }
    Ok(())
}

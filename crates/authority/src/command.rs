//! The `epochwall certificate` command.

use std::collections::HashSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochwall_policy::Id;
use epochwall_transport::certificates::{
    AUTHORITY_NAME, CertificateRequest, DEFAULT_NODE_VALIDITY_DAYS, convert_days, describe_certificates,
    get_certificate_path, get_key_path,
};
use epochwall_transport::{Role, TransportConfig};

use crate::authority::{Authority, DEFAULT_AUTHORITY_VALIDITY_DAYS};
use crate::signed_keys::SignedKeys;
use crate::signing_request::{NodeKeys, create_request, get_request_path};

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
    /// On a node: create its private key, and a PKCS#10 request for `certificate sign`
    Request {
        /// Role of the node; a store gets a second key, with which it renews certificates
        #[arg(long)]
        role: Role,
        /// New file for the private key, which stays on this node
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        /// New file for the request; `certificate sign` expects the name ID.csr
        #[arg(long, value_name = "FILE")]
        request_file: PathBuf,
    },
    /// Issue node certificates (ID.pem) for the public keys of requests (ID.csr); nothing else of a request is used
    Sign {
        /// Directory with ID.csr for each id
        #[arg(long, value_name = "DIRECTORY")]
        request_directory: PathBuf,
        #[command(flatten)]
        arguments: IssueArguments,
    },
    /// Issue node certificates together with their private keys (ID.pem and ID.key)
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
    /// Replace the existing files of these ids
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
        CertificateCommand::Request { role, key_file, request_file } => create_request(role, &key_file, &request_file),
        CertificateCommand::Sign { request_directory, arguments } => sign_requests(&request_directory, arguments),
        CertificateCommand::Issue(IssueArguments { signing, role, names, replace }) => {
            signing.issue_certificates(|id, directory| {
                check_replacement(&get_certificate_path(directory, id.as_str()), replace)?;
                check_replacement(&get_key_path(directory, id.as_str()), replace)?;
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
    fn get_output_directory(&self) -> &Path {
        self.output_directory.as_ref().unwrap_or(&self.authority_directory)
    }

    /// Checks the contents of every certificate, so that a refused command writes nothing.
    /// `describe_node` receives each id and the output directory.
    fn plan_certificates(
        &self,
        describe_node: impl Fn(Id, &Path) -> Result<CertificateRequest>,
    ) -> Result<Vec<CertificateRequest>> {
        let validity = self.validity.unwrap_or(convert_days(self.validity_days));
        let plan_certificate = |id: &Id| {
            let request = CertificateRequest { validity, ..describe_node(id.clone(), self.get_output_directory())? };
            request.create_parameters()?;
            Ok(request)
        };
        self.ids.iter().map(plan_certificate).collect()
    }

    fn issue_certificates(self, describe_node: impl Fn(Id, &Path) -> Result<CertificateRequest>) -> Result<()> {
        let authority = Authority::load(&self.authority_directory)?;
        let requests = self.plan_certificates(describe_node)?;
        self.write_certificates(&mut self.open_signed_keys()?, &requests, |request, _| {
            authority.issue_files(request, self.get_output_directory())
        })
    }

    /// Also records the keys of the certificates that the command replaces, which an earlier release may have signed.
    fn open_signed_keys(&self) -> Result<SignedKeys> {
        let mut signed_keys = SignedKeys::open(&self.authority_directory)?;
        for id in &self.ids {
            signed_keys.record_certificates(id, &get_certificate_path(self.get_output_directory(), id.as_str()))?;
        }
        signed_keys.synchronize()?;
        Ok(signed_keys)
    }

    /// `write_files` receives each request with its index.
    fn write_certificates(
        &self,
        signed_keys: &mut SignedKeys,
        requests: &[CertificateRequest],
        write_files: impl Fn(&CertificateRequest, usize) -> Result<TransportConfig>,
    ) -> Result<()> {
        let result = requests.iter().enumerate().try_for_each(|(index, request)| {
            let certificate_file = write_files(request, index)?.certificate_file;
            signed_keys.record_certificates(&request.id, &certificate_file)?;
            print_certificates(&certificate_file)
        });
        signed_keys.synchronize().and(result)
    }
}

fn sign_requests(
    request_directory: &Path,
    IssueArguments { signing, role, names, replace }: IssueArguments,
) -> Result<()> {
    let (authority, output_directory) =
        (Authority::load(&signing.authority_directory)?, signing.get_output_directory());
    let requests = signing.plan_certificates(|id, _| Ok(CertificateRequest::new(role, id).with_names(&names)))?;
    let (mut node_keys, mut seen_keys, mut signed_keys) = (Vec::new(), HashSet::new(), signing.open_signed_keys()?);
    for CertificateRequest { id, .. } in &requests {
        check_replacement(&get_certificate_path(output_directory, id.as_str()), replace)?;
        let request_path = get_request_path(request_directory, id.as_str());
        let keys = NodeKeys::read_request(&request_path, role)?;
        let (path, advice) = (request_path.display(), "run `epochwall certificate request` on that node");
        let is_unique = keys.iter_keys().all(|key| seen_keys.insert(key.to_vec()));
        ensure!(is_unique, "{path} repeats a key of this command's requests; {advice}");
        ensure!(
            !keys.iter_keys().any(|key| signed_keys.contains_key(key)),
            "{path} has the key of an earlier certificate, which may be revoked ({} lists it); {advice}",
            signed_keys.get_path().display()
        );
        node_keys.push(keys);
    }
    signing.write_certificates(&mut signed_keys, &requests, |request, index| {
        authority.sign_files(request, &node_keys[index], output_directory)
    })
}

fn check_replacement(path: &Path, is_permitted: bool) -> Result<()> {
    ensure!(is_permitted || !path.exists(), "{} already exists; pass --replace to replace it", path.display());
    Ok(())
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

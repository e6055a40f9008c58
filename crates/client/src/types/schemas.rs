//! OpenAPI schemas of the types that the policy crate defines and validates.

use utoipa::ToSchema;
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, OneOfBuilder, Schema, Type};

/// The id of a policy, rule, VM, host, tenant, node or token.
#[derive(ToSchema)]
#[schema(as = Id, pattern = "^[a-z0-9][a-z0-9._-]{0,62}$")]
pub struct IdSchema(pub String);

/// `ingress` is towards the VM.
#[derive(ToSchema)]
#[schema(as = Direction, rename_all = "lowercase")]
pub enum DirectionSchema {
    Ingress,
    Egress,
}

/// `allow` also passes the replies of a connection.
#[derive(ToSchema)]
#[schema(as = Action, rename_all = "kebab-case")]
pub enum ActionSchema {
    Allow,
    AllowStateless,
    Deny,
}

/// A firewall rule. An omitted match field matches anything.
#[derive(ToSchema, serde::Deserialize)]
#[schema(as = Rule)]
#[serde(deny_unknown_fields)]
pub struct RuleSchema {
    #[schema(value_type = IdSchema)]
    pub id: String,
    /// The lowest priority wins, and `deny` wins a tie.
    #[schema(minimum = 0, maximum = 4294967295u64)]
    pub priority: u64,
    #[schema(value_type = DirectionSchema)]
    pub direction: String,
    #[schema(value_type = ActionSchema)]
    pub action: String,
    #[schema(schema_with = create_protocol_schema)]
    #[serde(default)]
    pub protocol: String,
    /// An IPv4 or IPv6 prefix, which limits the rule to its family.
    #[schema(nullable = false, examples("203.0.113.0/24"))]
    pub source: Option<String>,
    #[schema(nullable = false, examples("10.0.0.5/32"))]
    pub destination: Option<String>,
    /// A port or an inclusive range, for `tcp`, `udp` and `sctp`.
    #[schema(nullable = false, examples("1024-65535"))]
    pub source_ports: Option<String>,
    #[schema(nullable = false, examples("22"))]
    pub destination_ports: Option<String>,
    #[schema(nullable = false, maximum = 255)]
    pub icmp_type: Option<u8>,
    #[schema(nullable = false, maximum = 255)]
    pub icmp_code: Option<u8>,
}

fn create_protocol_schema() -> RefOr<Schema> {
    let number = ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(0)).maximum(Some(255));
    let schema = OneOfBuilder::new().item(ObjectBuilder::new().schema_type(Type::String)).item(number);
    Schema::OneOf(schema.description(Some("`tcp`, `udp`, `sctp`, `icmp`, `icmpv6`, `any` or 0-255.")).build()).into()
}

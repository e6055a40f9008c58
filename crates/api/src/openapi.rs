//! The OpenAPI document, generated from the routes.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::Method;
use epochwall_client::types::{Change, HostState, Problem};
use epochwall_policy::Id;
use utoipa::openapi::extensions::Extensions;
use utoipa::openapi::path::{Parameter, ParameterIn, PathItem};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{self, Content, HeaderBuilder, Object, Ref, Response, ResponseBuilder, Type};
use utoipa::{IntoParams, IntoResponses, OpenApi};

use crate::error::PROBLEM_CONTENT_TYPE;
use crate::parameters::{IdempotencyKey, PredecessorKey, TimeoutQuery};
use crate::problem_codes::PROBLEMS;
use crate::routes;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Epochwall",
        description = "A distributed per-VM firewall. A write returns 200 only once every affected host enforces it."
    ),
    components(schemas(Change, HostState, Problem, epochwall_policy::Direction))
)]
struct BaseDocument;

/// The successful responses of a write that hosts must confirm.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only describes the responses")]
pub enum ChangeResponses {
    /// The change is enforced.
    #[response(status = 200)]
    Enforced(Change),
    /// With `wait=false`: the change is committed.
    #[response(status = 202)]
    Committed(Change),
}

const REFUSAL_DESCRIPTION: &str = "This attempt was refused and changed nothing, unless the problem has a `state`. Only with \
    `is_final` does that also hold for every other attempt with its `Idempotency-Key`.";

/// The request headers that the gateway reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "only describes the headers")]
struct CommonHeaders {
    /// Only for a delegate token: the request is that of a token of this tenant.
    #[param(rename = "Epochwall-Tenant", value_type = Option<Id>, nullable = false)]
    tenant: (),
    /// Only for a delegate token: the person whom the audit trail names.
    #[param(rename = "Epochwall-User", value_type = Option<String>, nullable = false, pattern = "^[ -~]{1,255}$")]
    user: (),
    /// The client repeats a 503 on another node, so a node without a leader answers after 0.5 s.
    #[param(rename = "Epochwall-Failover", value_type = Option<String>, nullable = false, pattern = "^true$")]
    failover: (),
    /// The client can read a host's `state` `unknown`, and a null `applied_revision`.
    #[param(rename = "Epochwall-Unknown-State", value_type = Option<String>, nullable = false, pattern = "^true$")]
    unknown_state: (),
}

#[derive(IntoParams)]
#[into_params(names("If-None-Match"), parameter_in = Header)]
struct AbsenceCondition(
    /// `*` means that the resource must not exist. It excludes `If-Match`.
    #[param(value_type = Option<String>, nullable = false, pattern = "^\\*$")]
    (),
);

#[derive(IntoParams)]
#[into_params(names("Epochwall-Replacement"), parameter_in = Header)]
struct Replacement(
    /// With `If-Match`: the result is the whole intended content, so reconciliation treats the patch as a `PUT`.
    #[param(value_type = Option<String>, nullable = false, pattern = "^true$")]
    (),
);

/// The operations whose 200 has an `ETag`.
const VERSIONED_READS: [&str; 4] = ["get_policy", "get_address_set", "get_vm", "get_fleet_policies"];

fn add_header(response: &mut Response, name: &str, description: &str) {
    let header = HeaderBuilder::new().schema(Some(Object::with_type(Type::String))).description(Some(description));
    response.headers.insert(name.to_owned(), header.build().into());
}

fn add_leader_header(response: &mut Response) {
    add_header(response, "Epochwall-Leader", "The API URL of the leader, if the node knows one.");
}

/// A later release may add codes, so they are no `enum`, which a generated client would enforce.
fn build_problem_response(status: u16, description: &str, codes: &str) -> Response {
    let refusal = if (400..500).contains(&status) && status != 429 { REFUSAL_DESCRIPTION } else { "" };
    let description = format!("{description} Codes: `{}`. {refusal}", codes.replace(' ', "`, `"));
    let extensions = Extensions::builder().add("x-problem-codes", Vec::from_iter(codes.split(' '))).build();
    let mut response = ResponseBuilder::new()
        .description(description.trim_end())
        .content(PROBLEM_CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
        .extensions(Some(extensions))
        .build();
    add_leader_header(&mut response);
    match status {
        401 => add_header(&mut response, "WWW-Authenticate", "`Bearer`."),
        429 | 503 => add_header(&mut response, "Retry-After", "The seconds to wait before the next attempt."),
        _ => {}
    }
    response
}

/// Returns whether an operation can answer with a problem of `status`.
fn has_status(status: u16, name: &str, is_read: bool, is_conditional: bool) -> bool {
    match status {
        405 => false,
        410 => name == "get_change",
        412 => !is_read,
        424 => is_conditional,
        502 => is_read,
        _ => true,
    }
}

pub fn generate_openapi_json() -> String {
    build_document().to_pretty_json().expect("the document has no unserializable field")
}

/// A preview is a POST only because it has a body.
fn is_read(method: &Method, operation: &openapi::path::Operation) -> bool {
    method.is_safe() || operation.operation_id.as_deref() == Some("preview_policy_patch")
}

/// Adds to each operation what the gateway does for all of them.
pub fn build_document() -> openapi::OpenApi {
    let mut document = BaseDocument::openapi().merge_from(routes::create_api_routes().into_openapi());
    for (method, operation) in document.paths.paths.values_mut().flat_map(list_operations) {
        let is_read = is_read(&method, operation);
        let is_conditional = list_parameters(operation).any(is_version_condition);
        let parameters = operation.parameters.get_or_insert_default();
        parameters.extend(TimeoutQuery::into_params(|| None).into_iter().map(Into::into));
        if !is_read {
            parameters.extend(IdempotencyKey::into_params(|| None).into_iter().map(Into::into));
        }
        parameters.extend(CommonHeaders::into_params(|| None).into_iter().map(Into::into));
        if is_conditional {
            parameters.extend(AbsenceCondition::into_params(|| None).into_iter().map(Into::into));
            parameters.extend(PredecessorKey::into_params(|| None).into_iter().map(Into::into));
        }
        let name = operation.operation_id.clone().unwrap_or_default();
        if matches!(&*name, "patch_policy" | "patch_address_set") {
            parameters.extend(Replacement::into_params(|| None).into_iter().map(Into::into));
        }
        let responses = &mut operation.responses.responses;
        let is_awaited = responses.contains_key("202") && !is_read;
        for (status, response) in responses.iter_mut() {
            let openapi::RefOr::T(response) = response else { continue };
            add_leader_header(response);
            if status == "200" && VERSIONED_READS.contains(&&*name) {
                add_header(response, "ETag", "The `version` in quotes, for `If-Match`.");
            }
            if status == "200" && is_awaited {
                add_header(response, "Server-Timing", "Where the write waited, in milliseconds.");
            }
        }
        for (status, ..) in PROBLEMS.iter().filter(|(status, ..)| has_status(*status, &name, is_read, is_conditional)) {
            responses.entry(status.to_string()).or_insert(Ref::from_response_name(format!("Problem{status}")).into());
        }
        operation.security = Some(vec![SecurityRequirement::new("token", Vec::<String>::new())]);
    }
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", scheme);
    for &(status, description, codes) in PROBLEMS {
        components
            .responses
            .insert(format!("Problem{status}"), build_problem_response(status, description, codes).into());
    }
    document.merge_from(routes::create_public_routes().into_openapi())
}

fn list_operations(item: &mut PathItem) -> impl Iterator<Item = (Method, &mut openapi::path::Operation)> {
    let PathItem { get, put, post, patch, delete, .. } = item;
    [(Method::GET, get), (Method::PUT, put), (Method::POST, post), (Method::PATCH, patch), (Method::DELETE, delete)]
        .into_iter()
        .filter_map(|(method, operation)| Some((method, operation.as_mut()?)))
}

fn list_parameters(operation: &openapi::path::Operation) -> impl Iterator<Item = &Parameter> {
    operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
        openapi::RefOr::T(parameter) => Some(parameter),
        openapi::RefOr::Ref(_) => None,
    })
}

fn is_version_condition(parameter: &Parameter) -> bool {
    parameter.name == "If-Match"
}

/// What the gateway needs to know about one documented operation.
pub struct Operation {
    method: Method,
    pub name: Arc<String>,
    pub query_names: Vec<String>,
    /// Whether it takes `If-Match` and `Epochwall-After`.
    pub is_conditional: bool,
    pub takes_body: bool,
    /// Whether it changes nothing.
    pub is_read: bool,
}

/// The operations of each route.
pub struct Operations(HashMap<String, Vec<Operation>>);

impl Operations {
    pub fn from_document(document: openapi::OpenApi) -> Self {
        let describe_operation = |(method, operation): (Method, &mut openapi::path::Operation)| {
            let queries = list_parameters(operation).filter(|parameter| parameter.parameter_in == ParameterIn::Query);
            Operation {
                is_read: is_read(&method, operation),
                method,
                name: Arc::new(operation.operation_id.clone().unwrap_or_default()),
                query_names: queries.map(|parameter| parameter.name.clone()).collect(),
                is_conditional: list_parameters(operation).any(is_version_condition),
                takes_body: operation.request_body.is_some(),
            }
        };
        let paths = document.paths.paths.into_iter();
        Self(
            paths
                .map(|(route, mut item)| (route, list_operations(&mut item).map(describe_operation).collect()))
                .collect(),
        )
    }

    pub fn find(&self, route: &str, method: &Method) -> Option<&Operation> {
        let method = if method == Method::HEAD { &Method::GET } else { method };
        self.0.get(route)?.iter().find(|operation| operation.method == method)
    }
}

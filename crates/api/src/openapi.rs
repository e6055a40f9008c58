//! The OpenAPI document, generated from the routes.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::Method;
use epochwall_client::types::{Change, HostState, Problem};
use utoipa::openapi::path::{Parameter, ParameterIn, PathItem};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa::{IntoParams, IntoResponses, OpenApi};

use crate::error::PROBLEM_CONTENT_TYPE;
use crate::parameters::{IdempotencyKey, PredecessorKey, TimeoutQuery};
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

const PROBLEM_RESPONSES: [(&str, &str); 4] = [
    (
        "4XX",
        "This attempt was refused and changed nothing, unless the problem has a `state`. Only with `is_final` does that \
         also hold for every other attempt with its `Idempotency-Key`.",
    ),
    ("429", "The tenant's rate limit is exceeded, or the store is overloaded. Wait for `Retry-After`."),
    (
        "503",
        "No leader is reachable, or the store is suspended. This attempt changed nothing; an earlier one may have.",
    ),
    ("504", "`timeout_ms` passed. For a write, `state` is `committed` or `unknown`."),
];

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
        if is_conditional {
            parameters.extend(PredecessorKey::into_params(|| None).into_iter().map(Into::into));
        }
        for (status, description) in PROBLEM_RESPONSES {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new().description(description).content(PROBLEM_CONTENT_TYPE, content);
            operation.responses.responses.insert(status.to_owned(), response.build().into());
        }
        operation.security = Some(vec![SecurityRequirement::new("token", Vec::<String>::new())]);
    }
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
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

//! Every status and code of a problem, for the OpenAPI document.

/// Each status with its meaning and its codes. A debug build checks each problem that it creates against this table.
pub const PROBLEMS: &[(u16, &str, &str)] = &[
    (400, "The request is invalid.", "invalid-request"),
    (401, "The token is missing or not valid.", "unauthorized token-expired token-suspended"),
    (403, "The token's role does not permit the request.", "forbidden"),
    (404, "The resource does not exist, or belongs to another tenant.", "not-found unknown-version"),
    (405, "The path does not take the method.", "method-not-allowed"),
    (408, "The body arrived too slowly.", "body-timeout"),
    (
        409,
        "The request does not fit the present state.",
        "already-decided already-placed change-pending conflict epoch-mismatch fence-pending history-mismatch \
         history-replaced history-unverified host-cordoned host-full host-in-use host-live last-operator-token \
         lost-changes-unaccepted membership-refused migration-in-progress not-placed not-restored not-staged outcome-unknown \
         per-nic-policies policy-attached policy-changed quota-exceeded referenced registration-mismatch result-evicted \
         rules-changed session-mismatch source-base-mismatch source-released source-revision-conflict \
         source-revision-required stale-cursor stale-source-revision superseded token-exists upgrade-pending \
         upgrade-required witnesses-live zone-connected zone-isolated zones-fixed",
    ),
    (410, "An election, a recovery or a restore has passed over the revision.", "history-replaced"),
    (412, "The resource has another version.", "version-mismatch"),
    (413, "The request is too large.", "body-too-large preview-too-large"),
    (
        422,
        "The request names what does not exist, or its result would be invalid.",
        "idempotency-key-reused invalid-fleet-policies invalid-patch pass-in-tenant-policy set-too-large too-many-vms \
         unknown-host unknown-nic unknown-policy unknown-reference unknown-serial unknown-zone",
    ),
    (424, "The write that `Epochwall-After` names has not taken effect.", "predecessor-missing"),
    (
        429,
        "The tenant's rate limit is exceeded, or the store is overloaded. Wait for `Retry-After`.",
        "rate-limited overloaded",
    ),
    (500, "The node has failed to process the request.", "internal"),
    (502, "The VM's host did not answer.", "host-unreachable"),
    (
        503,
        "No leader is reachable, or the store is suspended. This attempt changed nothing; an earlier one may have.",
        "no-leader history-unverified history-stopped",
    ),
    (504, "`timeout_ms` passed. For a write, `state` is `committed` or `unknown`.", "timeout"),
];

pub fn is_documented(status: u16, code: &str) -> bool {
    PROBLEMS.iter().any(|(other, _, codes)| *other == status && codes.split(' ').any(|other| other == code))
}

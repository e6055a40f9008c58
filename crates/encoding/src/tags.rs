//! The tag of every [`Extension`](crate::Extension) field. A released tag keeps its field and its type for ever.

/// Defines the constants. They are the discriminants of an enum, so a repeated value does not compile.
macro_rules! define_tags {
    ($($name:ident = $value:literal,)+) => {
        #[expect(dead_code, non_camel_case_types)]
        enum Tag {
            $($name = $value,)+
        }
        $(pub const $name: u32 = $value;)+
    };
}

define_tags! {
    // The encoding itself, and feature levels.
    NESTED_TRAILER = 0,
    AGENT_LEVEL = 1,
    REQUIRED_LEVEL = 2,

    // Connection tables, from 10.
    VM_ARRIVAL = 10,
    MIGRATION_REVERTED_EPOCH = 11,
    MIGRATION_SOURCE_ARRIVAL = 12,
    TABLE_IS_PERMITTED = 13,
    HOST_SESSION_END = 14,
    PREVIOUS_SESSION_END = 15,
    STORE_MAY_LACK_GUESTS = 300,
    SAVED_TABLE_LOSS = 301,
    VM_RESIDENCE = 400,
    MIGRATION_SOURCE_EPOCH = 401,
    GUEST_ORIGIN = 402,
    TABLE_TARGET = 403,
    TABLE_HAS_RESTORED_GUEST = 404,
    REQUIRED_TABLE = 405,
    SAVED_BOOT_REVISION = 406,
    TABLE_FORMER_SOURCE = 407,
    CAVEAT_RECEIVER_EPOCH = 408,
    CLAIM_EXISTENCE_REVISION = 409,

    // Revocation records, from 30.
    DEPENDENCY_RECORD = 30,
    VM_RECORD = 31,
    FLEET_RECORD = 32,
    BODY_RECORD = 33,
    ACKNOWLEDGED_AGES = 34,
    EXPIRED_REVISION = 35,
    SAVED_RECORDS = 36,
    SAVED_ENFORCEMENT = 37,

    // Revisions, from 50.
    IS_ROLLBACK = 50,

    // Witnesses, from 60.
    WITNESS_SLOTS = 60,
    WITNESS_MACHINE = 61,
    STATED_HANDOFFS = 320,

    // Disks and histories, from 440.
    MARK_REPORT = 440,
    SOURCE_MACHINES = 441,

    // Restores and credentials, from 80.

    // Ports and migrations, from 100.

    // Batches and prerequisites, from 110.
    CHANGE_FIRST_REVISION = 110,
    CHANGE_HOST_PREREQUISITES = 111,
    EXPECTED_SPEC_VERSION = 112,
    DELIVERY_SUPPLEMENTS = 113,

    // Zones, from 170.
    HOST_DESCRIPTION = 170,
    WITNESS_ZONES = 171,
    SESSION_ZONE = 172,
    ZONE_TERMS = 173,
    ZONE_BACKLOGS = 174,
    CHANGE_IS_CUMULATIVE = 175,

    // A VM's specification, from 190.
    NIC_POLICIES = 190,
    NIC_NETWORK = 191,
    VM_IS_OBSERVED = 192,
    VM_LOGS_DROPS = 193,
    EDIT_NETWORK = 194,
    EDIT_IS_OBSERVED = 195,
    EDIT_LOG_DROPS = 196,
    EDIT_POLICY_LISTS = 197,
    EDIT_NIC_POLICIES = 198,
    EDIT_CLEARED_NETWORKS = 199,
    ADDED_FIELD_ANSWERS = 200,
    QUERY_NIC = 201,
    QUERY_TENANT = 202,

    // Bodies and delivery, from 120.

    // Whole states and leadership, from 150.
    STORE_HAS_CAPACITY = 150,
    RELAY_CAPACITY = 151,

    // Zones, from 170.

    // NICs and modes, from 190.

    // Flow logs and host queries, from 210.

    // Fleet policies, transactions and shared sets, from 230.
    FLEET_SCOPES = 230,
    IS_SHARED = 231,

    // Systems that own resources, from 360.
    SOURCE_REVISIONS = 360,
    AUDIT_USER = 361,
    VM_DETACHED_EPOCH = 362,
    SOURCE_IS_FROM_TENANT_TOKEN = 363,
    AUDIT_DAILY_ENDS = 364,
    EXPECTED_SET_VERSIONS = 365,
    // Hypervisors, from 380.
    MIGRATION_OUTCOMES = 380,

    // Restores and canaries, from 420.
    NIC_LIST_ANSWERS = 420,
    FLEET_SCOPE_ANSWERS = 421,
    PREVIOUS_FLEET_ANSWERS = 422,
    REVERT_PROGRESS = 423,
    SCOPED_FLEET_POLICIES = 424,
    FORMER_HOSTS = 425,
    LEADER_SILENCE = 426,
    VIEW_LEADER_CONTACT = 427,
    LEADER_CONTACT_AGES = 428,
    SESSION_LEADER_CONTACT = 429,

    // The packet filter, from 520.
    SAVED_UNTRACKED_CONNECTIONS = 520,

    // Takeovers, from 500.
    TAKEOVER_ADDRESSES = 500,
    TAKEOVER_ZONE = 501,
    TAKEOVER_HAS_CURRENT_SLOTS = 502,
}

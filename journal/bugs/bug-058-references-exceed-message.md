# A tenant's references made a host's state exceed the message limit

The independent tester of the API, a model, found it. The cause, the fix and the tests are those of
[bug 64](bug-064-host-states-exceed-message.md). Its case is `tenant_references_block_host_restart`.

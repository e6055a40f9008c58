# Example Prometheus alerts for one cluster, whose scrape jobs are epochwall-store, epochwall-relay,
# epochwall-witness and epochwall-agent.
groups:
  - name: epochwall
    rules:
      - alert: EpochwallNoLeader
        expr: max(epochwall_store_is_leader) == 0 or absent(epochwall_store_is_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The store has no leader, so rule changes and new migrations are refused."
      - alert: EpochwallNodeDown
        expr: up{job=~"epochwall-(store|relay|witness)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: EpochwallVoterNotAdmitted
        expr: epochwall_raft_is_admitted == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not vote, so the store tolerates one failure fewer."
      - alert: EpochwallVoterLagging
        expr: max by (voter) (epochwall_raft_voter_is_lagging) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Voter {{ $labels.voter }} does not store what is committed, so the store tolerates one failure fewer. Check its disk."
      - alert: EpochwallVoterWithoutLeader
        expr: epochwall_raft_has_leader == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears from no leader. If the store has one, it tolerates one failure fewer."
      - alert: EpochwallLeaderUnstable
        expr: max(changes(epochwall_raft_term[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "The store has held more than three elections in 15 minutes."
      - alert: EpochwallSlowLogDisk
        expr: histogram_quantile(0.99, rate(epochwall_raft_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync at the 99th percentile."
      - alert: EpochwallChangeNotEnforced
        expr: epochwall_leader_oldest_change_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "A change has waited {{ $value | humanizeDuration }}; `epochwall cluster status` names the hosts."
      - alert: EpochwallStoreSuspended
        expr: epochwall_leader_is_suspended == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store serves no writes after a recovery or a restore; `epochwall cluster status` says why."
      - alert: EpochwallRestoreUnreviewed
        expr: epochwall_leader_awaits_restore_review == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A restore awaits its operator; `epochwall cluster status` lists the remaining steps."
      - alert: EpochwallRelayWithoutLeader
        expr: epochwall_relay_has_leader{job="epochwall-relay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The relay on {{ $labels.instance }} has no link to the leader: it is cut off or revoked, or its `stores` lacks the leader."
      - alert: EpochwallWitnessUnhealthy
        expr: epochwall_leader_healthy_witnesses < epochwall_store_witnesses
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A witness is down, which weakens leases during a store outage."
      - alert: EpochwallNoDedicatedWitnessSet
        expr: max(epochwall_store_witnesses) == 0 and count(up{job="epochwall-witness"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The dedicated witnesses form no set, so a store outage would stop all traffic; see `epochwall cluster status`."
      - alert: EpochwallWitnessSlotsNotFixed
        expr: max(epochwall_store_witness_slots_are_fixed) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The witness slots are not fixed, so a recovery would need an attestation; see `epochwall cluster status`."
      - alert: EpochwallWitnessesUnreachable
        expr: epochwall_agent_witnesses_unreachable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No majority of the witnesses answers {{ $labels.instance }} over UDP, so a store outage would stop its traffic."
      - alert: EpochwallWitnessInactive
        expr: epochwall_witness_is_active == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The witness on {{ $labels.instance }} may renew no leases: it is cut off from the store, or refused; see `epochwall cluster status`."
      - alert: EpochwallOldWitnessSet
        expr: max(epochwall_store_old_witness_sets) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "An old witness set cannot be dropped, so a silent host may block changes; see `epochwall cluster status`."
      - alert: EpochwallZoneBlocksChanges
        expr: max by (zone) (epochwall_store_zone_blocks_changes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Zone {{ $labels.zone }} is cut off, and may forward under old rules; see `epochwall zone list`."
      - alert: EpochwallHostOnProbation
        expr: max by (host) (epochwall_store_host_on_probation)
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} keeps delaying changes. It gets short leases, so its VMs lose traffic in each stall."
      - alert: EpochwallHostSilent
        # The range bridges a leader change, after which a silence is counted anew. The wait exceeds it, so that a restart
        # of an agent raises no alert.
        expr: max by (host) (max_over_time(epochwall_leader_host_silent[1m]))
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "Host {{ $labels.host }} does not renew its lease, so its VMs have no traffic. Repair or remove it."
      - alert: EpochwallCertificateNotRenewed
        expr: epochwall_certificate_renewal_overdue == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed to renew its certificate; its log says why."
      - alert: EpochwallCertificatesOverdue
        expr: max(epochwall_store_overdue_certificates) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have not renewed their certificates; see `epochwall cluster certificates --overdue`."
      - alert: EpochwallCertificateExpiring
        expr: epochwall_certificate_renewal_overdue == 1 and epochwall_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week, and the node can then open no link."
      - alert: EpochwallAuthorityExpiring
        expr: min(epochwall_certificate_authority_expiry_timestamp_seconds) - time() < 365 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate authority expires within a year, and every certificate with it; replace it."
      - alert: EpochwallNoCertificateIssuer
        expr: epochwall_store_has_certificate_issuer == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No certificate is renewed while {{ $labels.instance }} leads; run `epochwall certificate rotate` for it."
      - alert: EpochwallHostWithoutLease
        # An agent without a session does not know its VMs.
        expr: epochwall_agent_lease_valid == 0 and (epochwall_agent_vms > 0 or epochwall_agent_has_session == 0)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no lease, and drops the traffic of all its VMs."
      - alert: EpochwallVmTrafficDropped
        expr: increase(epochwall_agent_dropped_vm_seconds_total[5m]) > 1
        labels: {severity: critical}
        annotations:
          summary: "Running VMs on {{ $labels.instance }} have had no open gate for {{ $value | humanizeDuration }} in total."
      - alert: EpochwallPortNotWorking
        # Each VM has its own series, so the starts of several VMs on one host do not add up to the wait.
        expr: epochwall_agent_vm_faulty_nics > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "VM {{ $labels.vm }} on {{ $labels.instance }} has a NIC without a working port; `epochwall vm ports {{ $labels.vm }}` says why."
      - alert: EpochwallConnectionTableFull
        expr: rate(epochwall_agent_dropped_packets_total{reason="table_full"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A VM on {{ $labels.instance }} has reached --max-connections."
      - alert: EpochwallApiErrors
        expr: sum(rate(epochwall_api_requests_total{status=~"5.."}[5m])) / sum(rate(epochwall_api_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of API requests fail or time out."

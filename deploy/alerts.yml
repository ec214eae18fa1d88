# Prometheus alert rules. `larkcast status` on the node explains each in plain words.
groups:
  - name: larkcast
    rules:
      - alert: LarkcastDown
        expr: up{job="larkcast"} == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: LarkcastNotReady
        expr: larkcast_ready == 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} neither publishes nor votes." }

      # A node that is ready alone, and has had no peer for a day, is a network of one.
      - alert: LarkcastNoPeers
        expr: >
          larkcast_contacts - larkcast_silent_contacts == 0
          unless ignoring(code) (larkcast_note{code="alone"} unless ignoring(code) max_over_time(larkcast_contacts[1d]) > 0)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "No peer answers {{ $labels.instance }}." }

      - alert: LarkcastCutOff
        expr: larkcast_note{code=~"minority|trusted_unreachable"} == 1
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has lost most of its contacts or trusted nodes: {{ $labels.code }}." }

      # Widen the range for a chain that may pause for two minutes.
      - alert: LarkcastNoNewBlocks
        expr: increase(larkcast_saved_blocks_total[2m]) == 0 and max without(producer) (larkcast_head_seq) > 0
        for: 1m # a node that has just started has saved nothing yet
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has had no new block for three minutes." }

      # The note block_excluded counts through excluded_keys, which leaves out what a seal is meant to exclude.
      - alert: LarkcastSkipsBlocks
        expr: >
          larkcast_note{code=~"blocks_held_back|checkpoint_unproven|consumer_astray|former_unlisted|old_position|position_ahead|too_many_versions"} == 1
          or label_replace(larkcast_excluded_keys > 0, "code", "block_excluded", "", "")
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "Readers of {{ $labels.instance }} may go without blocks: {{ $labels.code }}." }

      - alert: LarkcastPostsLost
        expr: larkcast_note{code="no_subscriber"} == 1
        labels: { severity: warning }
        annotations: { summary: "Posts on a topic of {{ $labels.instance }} reach nobody." }

      - alert: LarkcastCannotSave
        expr: max without(code) (increase(larkcast_failed_saves_total[2m]) > 0 or larkcast_note{code=~"cannot_save|producer_over_share"} == 1)
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is full or failing." }

      - alert: LarkcastUploadOverBound
        expr: increase(larkcast_sent_bytes_total{class="live"}[10m]) > ignoring(class) 1.1 * increase(larkcast_live_bound_bytes_total[10m]) + 10e6
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} pushes more than its bound." }

      - alert: LarkcastBlocksLate
        expr: histogram_quantile(0.95, rate(larkcast_block_latency_seconds_bucket[5m])) > 1.5
        for: 1m # less than the window, or a run of late blocks would leave it before the alert fires
        labels: { severity: warning }
        annotations: { summary: "Blocks take {{ $labels.instance }} more than 1.5 s at the 95th percentile." }

      # Prometheus 3 writes the bound as 10.0.
      - alert: LarkcastBlocksVeryLate
        expr: increase(larkcast_block_latency_seconds_count[5m]) > ignoring(le) increase(larkcast_block_latency_seconds_bucket{le=~"10|10.0"}[5m])
        labels: { severity: warning }
        annotations: { summary: "A block took {{ $labels.instance }} more than 10 s. Its log says why." }

      - alert: LarkcastNotCatchingUp
        expr: larkcast_catch_up_backlog_blocks > 10 and deriv(larkcast_catch_up_backlog_blocks[5m]) >= 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is behind and not gaining." }

      - alert: LarkcastDropsDatagrams
        expr: rate(larkcast_drops_total{cause=~"kernel_receive|kernel_send|kernel_queue"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} loses datagrams: {{ $labels.cause }}." }

      - alert: LarkcastShortOfCPU
        expr: max without(code) (avg_over_time(larkcast_lag_seconds[2m]) > 0.05 or larkcast_note{code="busy_cpu"} == 1)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is short of CPU." }

      - alert: LarkcastDamagedBlocks
        expr: increase(larkcast_damaged_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} returned damaged blocks." }

      - alert: LarkcastDiskNearLimit
        expr: larkcast_disk_bytes > 0.9 * (larkcast_disk_limit_bytes > 0)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has used 90% of its disk limit." }

      - alert: LarkcastUnhealthy
        expr: larkcast_note{code=~"behind|block_deferred|block_rejected|block_stranded|block_withheld|blocks_evicted|body_missing|clock|damaged_file|duplicate_key|few_peers|few_trusted|judge_failing|key_awaits_trusted|key_held|lost_block|network_file|no_vote_holder|outdated_peer|own_block_rejected|producer_over_rate|producer_unlisted|sentry_refuses|signer_failing|slow_disk|slow_judge|slow_signer|slow_uplink|stream_needs_room|trusted_list_full|trusted_wrong_key|votes_missed|votes_shed|votes_unspread"} == 1
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}." }

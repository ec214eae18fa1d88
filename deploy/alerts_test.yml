# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: ten blocks in a row are 3 s late, at a block every 3 s
    interval: 30s
    input_series:
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="1.5"}', values: "0+10x20 200+10x20" }
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="4"}', values: "0+10x41" }
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="10"}', values: "0+10x41" }
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="+Inf"}', values: "0+10x41" }
      - { series: 'larkcast_block_latency_seconds_count{instance="a"}', values: "0+10x41" }
    alert_rule_test:
      - { eval_time: 10m, alertname: LarkcastBlocksLate }
      - eval_time: 12m
        alertname: LarkcastBlocksLate
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "Blocks take a more than 1.5 s at the 95th percentile." }
      - { eval_time: 12m, alertname: LarkcastBlocksVeryLate }
      - { eval_time: 17m, alertname: LarkcastBlocksLate }

  - name: one block is later than the last bucket
    interval: 30s
    input_series:
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="1.5"}', values: "0+10x41" }
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="10.0"}', values: "0+10x41" }
      - { series: 'larkcast_block_latency_seconds_bucket{instance="a", le="+Inf"}', values: "0+10x20 211+10x20" }
      - { series: 'larkcast_block_latency_seconds_count{instance="a"}', values: "0+10x20 211+10x20" }
    alert_rule_test:
      - { eval_time: 10m, alertname: LarkcastBlocksVeryLate }
      - eval_time: 11m
        alertname: LarkcastBlocksVeryLate
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "A block took a more than 10 s. Its log says why." }

  - name: one node lags, and another had a single spike
    interval: 30s
    input_series:
      - { series: 'larkcast_lag_seconds{instance="a"}', values: "0.09x20" }
      - { series: 'larkcast_lag_seconds{instance="b"}', values: "0x4 0.9 0x15" }
    alert_rule_test:
      - eval_time: 8m
        alertname: LarkcastShortOfCPU
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a is short of CPU." }

  - name: one node has stopped saving a producer's blocks at its share, and another is behind, and both are ready
    interval: 30s
    input_series:
      - { series: 'larkcast_failed_saves_total{instance="a"}', values: "0x20" }
      - { series: 'larkcast_note{instance="a", code="producer_over_share"}', values: "1x20" }
      - { series: 'larkcast_note{instance="b", code="behind"}', values: "1x20" }
    alert_rule_test:
      - eval_time: 1m
        alertname: LarkcastCannotSave
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "The disk of a is full or failing." }
      - eval_time: 6m
        alertname: LarkcastUnhealthy
        exp_alerts:
          - exp_labels: { instance: b, code: behind, severity: warning }
            exp_annotations: { summary: "b reports behind." }

  - name: a is a network of one, b has lost its peers and is still ready, and c has never found any
    interval: 30s
    input_series:
      - { series: 'larkcast_contacts{instance="a"}', values: "0x20" }
      - { series: 'larkcast_silent_contacts{instance="a"}', values: "0x20" }
      - { series: 'larkcast_note{instance="a", code="alone"}', values: "1x20" }
      - { series: 'larkcast_contacts{instance="b"}', values: "3x4 0x15" }
      - { series: 'larkcast_silent_contacts{instance="b"}', values: "0x20" }
      - { series: 'larkcast_note{instance="b", code="alone"}', values: "_x5 1x15" }
      - { series: 'larkcast_contacts{instance="c"}', values: "0x20" }
      - { series: 'larkcast_silent_contacts{instance="c"}', values: "0x20" }
    alert_rule_test:
      - eval_time: 8m
        alertname: LarkcastNoPeers
        exp_alerts:
          - exp_labels: { instance: b, severity: critical }
            exp_annotations: { summary: "No peer answers b." }
          - exp_labels: { instance: c, severity: critical }
            exp_annotations: { summary: "No peer answers c." }

  - name: a node that is ready reaches no holder of votes
    interval: 30s
    input_series:
      - { series: 'larkcast_note{instance="a", code="no_vote_holder"}', values: "1x20" }
    alert_rule_test:
      - eval_time: 6m
        alertname: LarkcastUnhealthy
        exp_alerts:
          - exp_labels: { instance: a, code: no_vote_holder, severity: warning }
            exp_annotations: { summary: "a reports no_vote_holder." }

  - name: a has a thief's blocks beyond a seal, b lacks those of a key that was retired too early, and c is cut off
    interval: 30s
    input_series:
      - { series: 'larkcast_note{instance="a", code="block_excluded"}', values: "1x20" }
      - { series: 'larkcast_note{instance="a", code="producer_sealed"}', values: "1x20" }
      - { series: 'larkcast_excluded_keys{instance="a"}', values: "0x20" }
      - { series: 'larkcast_note{instance="b", code="block_excluded"}', values: "1x20" }
      - { series: 'larkcast_excluded_keys{instance="b"}', values: "1x20" }
      - { series: 'larkcast_note{instance="c", code="minority"}', values: "1x20" }
    alert_rule_test:
      - { eval_time: 8m, alertname: LarkcastUnhealthy }
      - eval_time: 2m
        alertname: LarkcastSkipsBlocks
        exp_alerts:
          - exp_labels: { instance: b, code: block_excluded, severity: warning }
            exp_annotations: { summary: "Readers of b may go without blocks: block_excluded." }
      - eval_time: 1m
        alertname: LarkcastCutOff
        exp_alerts:
          - exp_labels: { instance: c, code: minority, severity: warning }
            exp_annotations: { summary: "c has lost most of its contacts or trusted nodes: minority." }

  - name: the chain of a stops, that of b goes on, and that of c has not begun
    interval: 30s
    input_series:
      - { series: 'larkcast_saved_blocks_total{instance="a"}', values: "0+10x4 40x15" }
      - { series: 'larkcast_head_seq{instance="a", producer="p"}', values: "0+10x4 40x15" }
      - { series: 'larkcast_saved_blocks_total{instance="b"}', values: "0+10x20" }
      - { series: 'larkcast_head_seq{instance="b", producer="p"}', values: "0+10x20" }
      - { series: 'larkcast_saved_blocks_total{instance="c"}', values: "0x20" }
      - { series: 'larkcast_head_seq{instance="c", producer="p"}', values: "0x20" }
    alert_rule_test:
      - eval_time: 6m
        alertname: LarkcastNoNewBlocks
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a has had no new block for three minutes." }

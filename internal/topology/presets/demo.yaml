# alpha -- hub -- beta -- gamma -- rollup
#    \           /
#     -- bypass -
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 300}
  - {name: hub, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 300}
  - {name: gamma, replicas: 4, finality_delay_ms: 300}
  - {name: rollup, replicas: 4, finality_delay_ms: 400}
  - {name: bypass, replicas: 4, finality_delay_ms: 700}
links:
  - {between: [alpha, hub], protocol: committee}
  - {between: [hub, beta], protocol: light_client}
  - {between: [beta, gamma], protocol: committee}
  - {between: [gamma, rollup], protocol: optimistic, challenge_window_ms: 2000}
  - {between: [alpha, bypass], protocol: light_client}
  - {between: [bypass, beta], protocol: committee}
signers:
  attestor: {size: 4, threshold: 3}

version: "2"
run:
  build-tags: [long]
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, misspell, nilerr, revive, unconvert, unparam, wastedassign]
  settings:
    depguard:
      # The rows are those of docs/internals/architecture.md. Rows 1 to 5 list what they may import, so a new package needs a row.
      rules:
        row1:
          files: ["!$test", "**/{app,event,ir,merkle,registry,signature}/*.go", "**/internal/{actor,arena,balance,jsontree,share,shorthash,stage,statemachine,wire}/*.go"]
          list-mode: lax
          allow:
            - github.com/fallowmere/hopgate/app$
            - github.com/fallowmere/hopgate/event
            - github.com/fallowmere/hopgate/internal/actor$
            - github.com/fallowmere/hopgate/internal/arena
            - github.com/fallowmere/hopgate/internal/balance
            - github.com/fallowmere/hopgate/internal/jsontree
            - github.com/fallowmere/hopgate/internal/share
            - github.com/fallowmere/hopgate/internal/shorthash
            - github.com/fallowmere/hopgate/internal/stage
            - github.com/fallowmere/hopgate/internal/statemachine
            - github.com/fallowmere/hopgate/internal/wire
            - github.com/fallowmere/hopgate/ir
            - github.com/fallowmere/hopgate/merkle
            - github.com/fallowmere/hopgate/registry
            - github.com/fallowmere/hopgate/signature
          deny:
            - { pkg: github.com/fallowmere/hopgate, desc: row 1 imports only row 1 }
        row2:
          files: ["!$test", "**/{proofjson,verifier}/*.go", "**/protocol/**"]
          list-mode: lax
          allow:
            - github.com/fallowmere/hopgate/app$
            - github.com/fallowmere/hopgate/event
            - github.com/fallowmere/hopgate/internal/actor$
            - github.com/fallowmere/hopgate/internal/arena
            - github.com/fallowmere/hopgate/internal/balance
            - github.com/fallowmere/hopgate/internal/jsontree
            - github.com/fallowmere/hopgate/internal/share
            - github.com/fallowmere/hopgate/internal/shorthash
            - github.com/fallowmere/hopgate/internal/stage
            - github.com/fallowmere/hopgate/internal/statemachine
            - github.com/fallowmere/hopgate/internal/wire
            - github.com/fallowmere/hopgate/ir
            - github.com/fallowmere/hopgate/merkle
            - github.com/fallowmere/hopgate/proofjson
            - github.com/fallowmere/hopgate/protocol
            - github.com/fallowmere/hopgate/registry
            - github.com/fallowmere/hopgate/signature
            - github.com/fallowmere/hopgate/verifier
          deny:
            - { pkg: github.com/fallowmere/hopgate, desc: row 2 imports only rows 1 and 2 }
        row3:
          files: ["!$test", "**/apps/**", "**/internal/{congestion,gateway,inspect,linkquery,linkstate,outcomelog,pacing,routing}/**", "!**/internal/gateway/gatewaytest/*.go"]
          list-mode: lax
          allow:
            - github.com/fallowmere/hopgate/app$
            - github.com/fallowmere/hopgate/apps/
            - github.com/fallowmere/hopgate/event
            - github.com/fallowmere/hopgate/internal/actor$
            - github.com/fallowmere/hopgate/internal/arena
            - github.com/fallowmere/hopgate/internal/balance
            - github.com/fallowmere/hopgate/internal/congestion
            - github.com/fallowmere/hopgate/internal/gateway
            - github.com/fallowmere/hopgate/internal/inspect
            - github.com/fallowmere/hopgate/internal/jsontree
            - github.com/fallowmere/hopgate/internal/linkquery
            - github.com/fallowmere/hopgate/internal/linkstate
            - github.com/fallowmere/hopgate/internal/outcomelog
            - github.com/fallowmere/hopgate/internal/pacing
            - github.com/fallowmere/hopgate/internal/routing
            - github.com/fallowmere/hopgate/internal/share
            - github.com/fallowmere/hopgate/internal/shorthash
            - github.com/fallowmere/hopgate/internal/stage
            - github.com/fallowmere/hopgate/internal/statemachine
            - github.com/fallowmere/hopgate/internal/wire
            - github.com/fallowmere/hopgate/ir
            - github.com/fallowmere/hopgate/merkle
            - github.com/fallowmere/hopgate/proofjson
            - github.com/fallowmere/hopgate/protocol
            - github.com/fallowmere/hopgate/registry
            - github.com/fallowmere/hopgate/signature
            - github.com/fallowmere/hopgate/verifier
          deny:
            - { pkg: github.com/fallowmere/hopgate, desc: row 3 imports only rows 1 to 3 }
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/gatewaytest, desc: only tests import row 8 }
        gateway-source:
          files: ["!$test", "**/internal/gateway/{backlog,retry,routegroup,source}/*.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/destination, desc: the two ends of a stream share only streamrules }
        gateway-destination:
          files: ["!$test", "**/internal/gateway/{apphost,destination,history,links,producers,restore}/*.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/backlog, desc: only the source changes saved messages }
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/retry, desc: only the source retries }
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/routegroup, desc: only the source retries }
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/source, desc: the two ends of a stream share only streamrules }
        row4:
          files: ["!$test", "**/internal/{atomicfile,fileid,keys,ledger,loadmeter,monotonic,netdir,probe,storage,timeutil,transport}/**"]
          list-mode: lax
          allow:
            - github.com/fallowmere/hopgate/app$
            - github.com/fallowmere/hopgate/event
            - github.com/fallowmere/hopgate/internal/actor$
            - github.com/fallowmere/hopgate/internal/arena
            - github.com/fallowmere/hopgate/internal/balance
            - github.com/fallowmere/hopgate/internal/atomicfile
            - github.com/fallowmere/hopgate/internal/fileid
            - github.com/fallowmere/hopgate/internal/jsontree
            - github.com/fallowmere/hopgate/internal/keys
            - github.com/fallowmere/hopgate/internal/ledger
            - github.com/fallowmere/hopgate/internal/loadmeter
            - github.com/fallowmere/hopgate/internal/monotonic
            - github.com/fallowmere/hopgate/internal/netdir
            - github.com/fallowmere/hopgate/internal/probe
            - github.com/fallowmere/hopgate/internal/share
            - github.com/fallowmere/hopgate/internal/shorthash
            - github.com/fallowmere/hopgate/internal/stage
            - github.com/fallowmere/hopgate/internal/statemachine
            - github.com/fallowmere/hopgate/internal/storage
            - github.com/fallowmere/hopgate/internal/timeutil
            - github.com/fallowmere/hopgate/internal/transport
            - github.com/fallowmere/hopgate/internal/wire
            - github.com/fallowmere/hopgate/ir
            - github.com/fallowmere/hopgate/merkle
            - github.com/fallowmere/hopgate/registry
            - github.com/fallowmere/hopgate/signature
          deny:
            - { pkg: github.com/fallowmere/hopgate, desc: row 4 imports only rows 1 and 4 }
        row5:
          files: ["!$test", "**/client/*.go", "**/client/internal/**", "**/internal/{agent,agents,api,archive,breakdown,explorer,health,metrics,relayer}/**"]
          list-mode: lax
          allow:
            - github.com/fallowmere/hopgate/app$
            - github.com/fallowmere/hopgate/apps/
            - github.com/fallowmere/hopgate/client
            - github.com/fallowmere/hopgate/event
            - github.com/fallowmere/hopgate/internal/actor$
            - github.com/fallowmere/hopgate/internal/arena
            - github.com/fallowmere/hopgate/internal/balance
            - github.com/fallowmere/hopgate/internal/agent
            - github.com/fallowmere/hopgate/internal/api
            - github.com/fallowmere/hopgate/internal/archive
            - github.com/fallowmere/hopgate/internal/atomicfile
            - github.com/fallowmere/hopgate/internal/fileid
            - github.com/fallowmere/hopgate/internal/breakdown
            - github.com/fallowmere/hopgate/internal/explorer
            - github.com/fallowmere/hopgate/internal/health
            - github.com/fallowmere/hopgate/internal/gateway$
            - github.com/fallowmere/hopgate/internal/inspect
            - github.com/fallowmere/hopgate/internal/outcomelog
            - github.com/fallowmere/hopgate/internal/pacing
            - github.com/fallowmere/hopgate/internal/jsontree
            - github.com/fallowmere/hopgate/internal/keys
            - github.com/fallowmere/hopgate/internal/ledger
            - github.com/fallowmere/hopgate/internal/linkquery
            - github.com/fallowmere/hopgate/internal/metrics
            - github.com/fallowmere/hopgate/internal/netdir
            - github.com/fallowmere/hopgate/internal/probe
            - github.com/fallowmere/hopgate/internal/relayer
            - github.com/fallowmere/hopgate/internal/routing
            - github.com/fallowmere/hopgate/internal/share
            - github.com/fallowmere/hopgate/internal/shorthash
            - github.com/fallowmere/hopgate/internal/stage
            - github.com/fallowmere/hopgate/internal/statemachine
            - github.com/fallowmere/hopgate/internal/storage
            - github.com/fallowmere/hopgate/internal/timeutil
            - github.com/fallowmere/hopgate/internal/transport
            - github.com/fallowmere/hopgate/internal/wire
            - github.com/fallowmere/hopgate/ir
            - github.com/fallowmere/hopgate/merkle
            - github.com/fallowmere/hopgate/proofjson
            - github.com/fallowmere/hopgate/proto/
            - github.com/fallowmere/hopgate/protocol
            - github.com/fallowmere/hopgate/registry
            - github.com/fallowmere/hopgate/signature
            - github.com/fallowmere/hopgate/verifier
          deny:
            - { pkg: github.com/fallowmere/hopgate, desc: row 5 imports only rows 1 to 5 }
        row6:
          files: ["!$test", "**/internal/{audit,bench,chaos,deploy,node,rollout,topology}/**", "**/internal/forge/*.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/internal/cli, desc: row 6 does not import row 7 }
        product:
          files: ["!$test", "**/internal/{audit,bench,chaos,cli,deploy,node,rollout,topology}/**", "**/internal/forge/*.go", "**/cmd/hopgate/*.go", "**/hopgate.go"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/apptest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/actor/actortest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/forge/forgetest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/gateway/gatewaytest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/longtest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/sim, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/testnet, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/virtualnet, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/internal/virtualtime, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/protocol/protocoltest, desc: only tests import row 8 }
            - { pkg: github.com/fallowmere/hopgate/test/, desc: only tests import row 8 }
        pure:
          files: ["!$test", "**/{app,event,ir,merkle,registry,signature}/*.go", "**/internal/{actor,arena,balance,jsontree,share,shorthash,stage,statemachine,wire}/*.go", "**/{proofjson,verifier}/*.go", "**/protocol/**", "**/apps/**", "**/internal/{congestion,gateway,inspect,linkquery,linkstate,outcomelog,pacing,routing}/**", "!**/internal/gateway/gatewaytest/*.go", "**/client/internal/ordering/*.go", "!**/internal/actor/*.go"]
          list-mode: lax
          deny:
            - { pkg: net, desc: rows 1 to 3 do no I/O }
            - { pkg: os, desc: rows 1 to 3 do no I/O }
            - { pkg: math/rand, desc: rows 1 to 3 are deterministic }
        audit:
          files: ["!$test", "**/internal/audit/**"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/internal/gateway, desc: the audit shares no logic with the gateway }
            - { pkg: github.com/fallowmere/hopgate/internal/routing, desc: the audit shares no logic with the gateway }
            - { pkg: github.com/fallowmere/hopgate/verifier, desc: the audit shares no logic with the gateway }
        promises:
          files: ["!$test", "**/test/promises/**"]
          list-mode: lax
          deny:
            - { pkg: github.com/fallowmere/hopgate/internal, desc: the check of the promises uses only the public API }
    forbidigo:
      forbid:
        - { pattern: '^time\.(Now|Since|Until|After|AfterFunc|Sleep|NewTimer|NewTicker)$', msg: deterministic code takes its time from the block or from actor.Environment }
        - { pattern: '^synctest\.Test$', msg: 'call virtualtime.Run, because synctest.Test can crash the race detector' }
  exclusions:
    generated: lax
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path: _test\.go$
        text: deterministic code
      - linters: [forbidigo]
        path: ^internal/virtualtime/virtualtime\.go$
      - linters: [forbidigo]
        text: deterministic code
        path-except: ^(app|apps|client/internal/ordering|event|ir|merkle|proofjson|protocol|registry|signature|verifier|internal/(agent|agents|balance|gateway|inspect|jsontree|ledger|linkquery|linkstate|outcomelog|pacing|relayer|routing|share|stage|statemachine|wire))/
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0

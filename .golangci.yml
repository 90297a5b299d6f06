# Linters that find bugs or dead weight. internal/style checks a few habits of new code, and taste is left to review.
version: "2"

run:
  allow-parallel-runners: true

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/lanternway/lanternway]

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - modernize
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    nolintlint:
      require-explanation: true
      require-specific: true
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022] # The defaults, less the suggested rewrites.
    revive:
      rules:
        - name: package-comments
        - name: exported
          arguments: [disableStutteringCheck, disableChecksOnConstants]
        - name: context-as-argument
        - name: error-naming
        - name: indent-error-flow
        - name: var-naming
  exclusions:
    presets: [std-error-handling]
    rules:
      - text: should be of the form # One comment may introduce several declarations.
        linters: [revive]
      - path: _test\.go
        linters: [errcheck, bodyclose]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

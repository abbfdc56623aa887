version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, misspell, modernize, nolintlint, unconvert, unparam]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kestrel-works/mews]

# Tests changed with IPNS, the page's actions and large libraries at the gateways

| Test | Change | Why |
|---|---|---|
| `TestStatuses` in `ipfs` | The two rows that expected 501 for `/ipns/` became six, for 200, 406, 422, 501 and 504 | IPNS is served |
| `TestAbsentAndUnsupported` in `interop/kubo` | An unknown name must give `routing.ErrNotFound` and not 501 | Likewise |

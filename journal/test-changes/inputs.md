# Tests changed with the readers of input

None was removed.

| Test | Change | Why |
|---|---|---|
| The script `settings` | It expected `x:xxxxx@127.0.0.1:1` in an error. It now expects the host, and no token | The user's name is no longer shown either, since a token may stand there |
| `TestToken` in `api` | One more request, and a check that its refusal is noted | |
| `TestDiagnosis` | Rows for `failed`, `store-full` and `refused` | |
| `checkDocument` in `api` | It reads `additionalProperties` that is true or false | Request bodies are now closed. A field that is not described still fails |
| The scripts' `announce` | It sends `left=0` | It stands for a seed, and an announce without `left` is no longer taken for one |

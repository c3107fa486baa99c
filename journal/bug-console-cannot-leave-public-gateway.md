# With public certificates, the console cannot move to another gateway

Open. Rank 2. Found by an independent test of the clients.

- Promise (docs/operators.md): the console moves to another gateway if its own fails.
- Trigger: `init` is given addresses, as in docs/administration.md, and each machine a public
  certificate for the name that operators use. The gateway that served the page is killed.
- Expected: the console is live again within seconds.
- Got: in Chromium, "Connection lost" 20 s later. Each try of the live gateway fails with
  `ERR_CERT_COMMON_NAME_INVALID`.
- Cause: the console knows only `gateways` of `/v1/operator`. That is `Config.api_urls`, made from the
  hosts by which the machines reach one another. By reading, a proxy before each gateway has the same
  effect.
- Fix idea: let the administrator give each machine's public address. Or say that `init` needs the
  public names, and have `status` raise an alarm for a certificate that does not name its host.
- Runs: showed 2 of 2. The control, which gives `init` the public name, passed 1 of 1.
- Script: `tests/finds/clients/console-cannot-leave-public-gateway.py`.

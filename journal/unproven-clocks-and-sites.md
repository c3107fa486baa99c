# Clocks and sites that nothing has borne out

## Sites that are far out

See [far-site-convicts](bugs/far-site-convicts.md).

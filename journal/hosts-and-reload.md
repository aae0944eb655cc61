# Host names, NAT, and a reload that can fail

## Host names

Commands refused names. The choice was where to resolve them.

| Option | Consequence |
|---|---|
| In each node and client, at load | Every join depends on DNS (C2). Split-horizon DNS gives nodes different topologies under one fingerprint. The sans-I/O cores would need a resolver. |
| In the command that writes the cluster file | Chosen. A changed DNS record has no effect until `move-directory` or `add-relay`. |

The system's resolver has three traps, each now refused with its cause: it reads `010.0.0.1` as 8.0.0.1 and `192.0.2` as 192.0.0.2;
Debian maps a machine's own name to 127.0.1.1; and a round-robin name picks a random machine. The resolver is a parameter, so the
fuzzer and the unit tests send no query.

Multicast addresses and a region in two spellings are refused where they enter, and by `cluster validate`, but not at load. A 0.3.0
cluster with such a relay runs, and refusing its file would stop every node at the upgrade, and `remove-relay` too.

## NAT

The cluster file does not remember the hosts file's `listen_host`, so edits lost it. Storing it would have added a key that is wrong
for a cluster with one site behind NAT. A new node instead follows the nodes of its host, else its site, else the cluster, per kind of port.
A listen port that differs from the advertised one marks a proxy and is not followed. `PUBLIC/PRIVATE` states it per host.

## Reload

`kill -HUP` cannot fail. Validating the files in `ExecReload` would miss what only the running node knows: a changed cluster name, an older
revision, changed listen addresses. systemd 252 has no `Type=notify-reload`. Waiting for the new fingerprint would turn each refusal into a
timeout without a reason. So `POST /v1/reload` raises the signal and returns the outcome of the first reload that starts afterwards.
The unit still sends the signal first, because a keys file that replaces every admin token could not authorize the request; a node
therefore reloads twice.

Under systemd 252 in a Debian 12 virtual machine, for all four units: `start` exits with 1 on invalid TOML; `reload` exits with 1 on invalid TOML
and on a changed cluster name, and the node stays active; both exit with 0 on valid files.

## File variants

Of 83 variants of a hosts, a cluster and a keys file, none crashed. A BOM, CRLF and the like were read correctly. One kind was misread:
`region = "Europe"` or `"europe."` became a second region. Lone CR, a no-break space and a Markdown fence were refused as "expected UTF-8 text",
which named no cause, and in the keys file nothing else is printed. They are still refused, as TOML requires, but by name.

# Other users of the machine could read logs

Two ways were left after [data folders became private](../bugs/readable-data-folders.md).

## A gateway without a token

It listened on loopback and answered anybody there with the operator's rights. A process running as `nobody` got a 200.

| option | result |
|---|---|
| Always require a token, and print a fresh one at start | Not built. It breaks every script that follows the manual of 0.3.0. |
| A Unix socket, for its peer credentials | Not built. Browsers cannot open one. |
| Find the client in `/proc/net/tcp` | Not built. It lists every socket, and a lab of 1,000 nodes has 200,000. |
| Ask the kernel for that one socket, by `sock_diag` | Chosen. One lookup for each connection. |

A closed socket can be reported as root's, and a lookup of a socket that is gone can return a listener on its port. So the
reply must have an inode, and our port as its other end. `/metrics` stays open to local users, since a scraper has its own
user and the page says nothing about any log.

## A socket in the data folder

The folder then has mode 710, so that the application's group can reach the socket. That group could also open any file whose
name it guessed. A process-wide umask would have changed the files of a program that embeds a node, and would not have mended
existing folders. So the store creates its files as 600 and its folders as 700, and a start takes the group's rights from the
entries that are already at the top of the folder.

## A proxy in front of a gateway without a token

nginx as root passed on anybody's request, and got a 200. Its default adds no header, and rewrites `Host` to the gateway's own address.

| option | result |
|---|---|
| Refuse the headers that proxies add | Chosen. It does not catch nginx's default. |
| Refuse HTTP/1.0 | Chosen. That is what nginx 1.22 speaks to a backend by default, and no browser, `curl` or library does. |
| Stop trusting root, unless it is the gateway's own user | Chosen. It keeps out any proxy of another user, whatever it sends. |
| Make a gateway of root's need a token | Not built. Containers and every script that follows the manual run it as root. |
| Refuse a client whose process listens | Not built. It refuses notebooks and test rigs. |
| Refuse one whose process listens, and has a client from another machine or user | Chosen, after an independent test passed the first three with root's nginx and its usual keep-alive lines. |

I first left that last one out, for its cost. So each process is examined once, until the machine's listeners change, and the table of all sockets is read only for a client that is a server.

What is left is a relay of the gateway's own user that adds nothing and has no TCP listener in the same process: one on a Unix socket, or one that forks for each connection, as `sshd` does.

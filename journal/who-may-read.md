# Other users of the machine could read logs

Two ways were left after [data folders became private](readable-data-folders.md).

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

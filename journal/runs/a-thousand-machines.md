# 2,400 nodes on 1,000 small machines

## The question

The brief asks for a test on up to 1,000 small machines. So far the 2,400 nodes have run 11 or more to a machine, where a hub can borrow idle cores.
Does the fleet start, seal and answer when each machine has one core and two or three nodes? Does it keep its confirmed writes when a tenth of those machines lose power?
No smaller cluster shows that, since the number of machines is the question.

The pool refused a cluster of over 500 machines, so the run has 500.

# Where the time goes on 2,400 nodes

## The question

Where does the wait of an `incident` question go at the full size, and how far is it from what the hardware allows?
One machine holds 1,000 nodes at a low rate, or 100 at a high one, and has no network. The last run at the full size was 20 times slower than either, and did not show why.
The smallest cluster that carries the full rate has about 160 machines of 8 cores.

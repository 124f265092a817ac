"""A black-box history checker for Inquest. It shares no code with the product.

Clients drive the real binary and record what they sent and got back. A judge then holds the record
to each promise. README.md here lists the promises.
"""

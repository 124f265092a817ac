//! Drops that name a value.

use super::wire::Wire;

const RULES: &str = "input link(peer: node -> cost: int). input size(n: int -> bytes: int).
    feed cache. observed cached(n: int -> bytes: int) from cache.";

#[test]
fn a_drop_takes_its_own_value_and_no_other_unless_it_is_a_feeds() {
    for (table, stays) in [("size", true), ("cached", false)] {
        let (mut wire, key) = (Wire::with_rules(2, 0, RULES), format!("{table}(1)"));
        let drop = |wire: &mut Wire, bytes| {
            wire.write(1, [format!("{table}(1, {bytes})")], false);
            wire.run(100);
        };
        wire.put(1, &format!("{table}(1, 50)"));
        drop(&mut wire, 1);
        assert_eq!(wire.holds(1, &key), stays);
        // The second changes nothing.
        (0..2).for_each(|_| drop(&mut wire, 50));
        assert!(!wire.holds(1, &key));
        let refusals = &wire.ends[1].refusals;
        assert_eq!(refusals.len(), usize::from(stays));
        assert!(refusals.iter().all(|it| it.contains("size(1, 50)")));
        wire.audit();
    }
}

use crate::network::Network;

#[test]
fn a_count_that_is_too_low_leads_to_the_missing_votes() {
    let mut network = Network::new(include_str!("../../../../programs/election.rules"), 4);
    for voter in 1..4 {
        network.put(0, &format!("voter(r-{voter})"));
    }
    network.put(0, "stand(db, 1)");
    network.put(1, "candidate(r-0)");
    network.settle();
    assert_eq!(
        network.why_not(0, "leader(db)"),
        ["not 2 * Backers > Voters", "missing vote(r-2, db)", "missing vote(r-3, db)"]
    );
    network.put(3, "candidate(r-0)");
    network.settle();
    assert_eq!(network.root_cause(0, "leader(db)"), "r-3 put candidate(r-0)");
    network.put(0, "voter(r-0)");
    assert_eq!(network.get(0, "leader"), [""; 0]);
}

//! Compares sets with a `BTreeSet` of prefixes.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use az::{Az, WrappingAs};
use epochwall_address_set::{
    Address, AddressDelta, AddressSet, DecodeError, HOST_LEVEL, MAX_QUERIES, MemberIndex, find_members,
};
use fearless_simd::{Level, dispatch};
use ipnet::IpNet;
use rand::prelude::*;

/// Draws from small regions at both ends of each family, so that prefixes collide and nest. Host bits may be set.
fn generate_prefix(random: &mut StdRng, short_share: f64) -> IpNet {
    let offset = random.random_range(0..1u128 << 15);
    let bits = [offset, !offset, offset << 60 | offset << 14][random.random_range(0..3)];
    let address: IpAddr = if random.random() {
        Ipv4Addr::from_bits(bits.wrapping_as::<u32>()).into()
    } else {
        Ipv6Addr::from_bits(bits).into()
    };
    let max_length = IpNet::from(address).prefix_len();
    let max_host_bits = if random.random_bool(short_share) { max_length } else { 2 };
    IpNet::new_assert(address, max_length - random.random_range(0..=max_host_bits))
}

fn find_longest_match(model: &BTreeSet<IpNet>, address: IpAddr) -> Option<IpNet> {
    model.iter().copied().filter(|prefix| prefix.contains(&address)).max_by_key(IpNet::prefix_len)
}

#[test]
fn deltas_and_lookups_agree_with_the_model() {
    for (seed, short_share) in (0..).zip([0.0, 0.0002, 0.002, 0.3]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut set, mut model) = (AddressSet::default(), BTreeSet::<IpNet>::new());
        for _ in 0..60 {
            let mut delta = AddressDelta::default();
            let (added_count, removed_count) = (1 << random.random_range(0..12), 1 << random.random_range(0..13));
            delta.added.extend((0..added_count).map(|_| generate_prefix(random, short_share)));
            delta.removed.extend(model.iter().skip(random.random_range(0..=model.len())).take(removed_count));
            delta.removed.extend([delta.added[0], generate_prefix(random, short_share)]);
            let (previous, previous_model) = (set.clone(), model.clone());
            delta.removed.iter().for_each(|prefix| _ = model.remove(&prefix.trunc()));
            model.extend(delta.added.iter().map(IpNet::trunc));
            set = previous.apply_delta(&delta);

            assert!(set.iter().eq(model.iter().copied()) && set.len() == model.len());
            assert!(previous.iter().eq(previous_model.iter().copied()));
            let expected = AddressDelta {
                removed: previous_model.difference(&model).copied().collect(),
                added: model.difference(&previous_model).copied().collect(),
            };
            assert_eq!(previous.reduce_delta(&delta), expected);
            assert_eq!(previous.compute_delta(&set), expected);
            let packed = postcard::from_bytes(&postcard::to_stdvec(&previous.pack_delta(&set)).unwrap()).unwrap();
            assert_eq!(previous.apply_packed_delta(&packed).as_ref(), Some(&set));
            assert_eq!(set.apply_packed_delta(&packed).is_some(), expected.is_empty());
            assert_eq!(set == previous, expected.is_empty());
            assert_eq!(set.encode(), model.iter().rev().copied().collect::<AddressSet>().encode());
            assert_eq!(postcard::from_bytes::<AddressSet>(&postcard::to_stdvec(&set).unwrap()).unwrap(), set);
            for _ in 0..60 {
                let prefix = generate_prefix(random, 0.1);
                assert_eq!(set.contains_prefix(prefix), model.contains(&prefix.trunc()), "{prefix}");
                for address in [prefix.network(), prefix.broadcast()] {
                    let expected = find_longest_match(&model, address);
                    assert_eq!(set.find_match(address), expected, "{address}");
                    assert_eq!(set.contains_address(address), expected.is_some(), "{address}");
                }
            }
        }
    }
}

#[test]
fn a_set_remembers_only_its_last_small_deltas() {
    let create_delta = |hosts: std::ops::Range<u32>| AddressDelta {
        added: hosts.map(|host| IpAddr::from(Ipv4Addr::from_bits(host)).into()).collect(),
        removed: vec![],
    };
    let mut versions = vec![AddressSet::default()];
    (0..9).for_each(|host| versions.push(versions[host as usize].apply_delta(&create_delta(0..host + 1))));
    let list_deltas = |set: &AddressSet, since: usize| {
        set.iter_deltas_since(versions[since].get_id()).map(|deltas| deltas.cloned().collect::<Vec<_>>())
    };
    assert_eq!(list_deltas(&versions[9], 7), Some(vec![create_delta(7..8), create_delta(8..9)]));
    assert_eq!(list_deltas(&versions[9], 9), Some(vec![]));
    assert_eq!(list_deltas(&versions[9], 0), None);
    assert_eq!(list_deltas(&versions[9].apply_delta(&create_delta(0..100)), 9), None);
}

#[test]
fn the_encoding_is_stable_and_corrupt_bytes_are_refused() {
    let set: AddressSet = ["0.0.1.0/24", "0.0.1.0/32", "::5/128"].iter().map(|text| text.parse().unwrap()).collect();
    let bytes = [1, 2, 24, 0x80, 2, 32, 0, 1, 128, 5];
    assert_eq!(set.encode(), bytes);
    for length in 0..bytes.len() {
        assert_eq!(AddressSet::decode(&bytes[..length]), Err(DecodeError::Truncated));
    }
    for (bytes, expected) in [
        (&[2, 0, 0][..], DecodeError::UnsupportedVersion(2)),
        (&[1, 0, 0, 0], DecodeError::TrailingBytes(1)),
        (&[1, 1, 33, 0, 0], DecodeError::InvalidPrefix(0)),
        (&[1, 1, 24, 1, 0], DecodeError::InvalidPrefix(0)),
        (&[1, 1, 32, 0x80, 0x80, 0x80, 0x80, 0x10, 0], DecodeError::InvalidPrefix(0)),
        (&[1, 2, 32, 0, 32, 0, 0], DecodeError::InvalidPrefix(1)),
        (&[1, 2, 32, 0, 24, 0, 0], DecodeError::InvalidPrefix(1)),
        (&[1, 0xff, 0xff, 0xff, 0xff, 0x7f], DecodeError::Truncated),
    ] {
        assert_eq!(AddressSet::decode(bytes), Err(expected));
    }
}

/// Checks [`find_members`] with the fastest and the baseline instruction set, for each of `addresses`.
fn check_search<A: Address>(set: &AddressSet, model: &BTreeSet<IpNet>, addresses: &[A]) {
    let is_member = |address: A| {
        std::iter::successors(Some(IpNet::from(address.to_ip_address())), IpNet::supernet)
            .take(3)
            .any(|prefix| model.contains(&prefix))
    };
    for chunk in addresses.chunks(MAX_QUERIES) {
        let queries = u64::MAX >> (MAX_QUERIES - chunk.len());
        let addresses = std::array::from_fn(|query| chunk[query % chunk.len()]);
        let expected = (0..).zip(chunk).map(|(query, &address)| u64::from(is_member(address)) << query).sum::<u64>();
        for level in [Level::new(), Level::baseline()] {
            assert_eq!(dispatch!(level, simd => find_members(simd, queries, &addresses, |_| set)), expected);
        }
    }
}

/// Each version shares its host table with earlier and later ones, also across forks.
fn check_versions_with_host_tables<A: Address>(member_count: usize, convert_number: impl Fn(u32) -> A) {
    let random = &mut StdRng::seed_from_u64(member_count as u64);
    let to_prefix = |address: A| IpNet::from(address.to_ip_address());
    let addresses: Vec<_> = (0..2 * member_count.az::<u32>() + 2).map(convert_number).collect();
    let model: BTreeSet<_> = addresses.choose_multiple(random, member_count).copied().map(to_prefix).collect();
    let mut versions = vec![(model.iter().copied().collect::<AddressSet>().with_host_tables(), model)];
    let mut edited_addresses = Vec::new();
    for step in 0..120 {
        let (set, mut model) = versions[if step % 10 == 9 { random.random_range(0..=step) } else { step }].clone();
        let address = *addresses.choose(random).unwrap();
        let prefix = if step == 100 { to_prefix(address).supernet().unwrap() } else { to_prefix(address) };
        edited_addresses.extend(addresses.iter().filter(|&&other| prefix.contains(&other.to_ip_address())));
        let mut delta = AddressDelta::default();
        if model.remove(&prefix) {
            delta.removed.push(prefix);
        } else {
            model.insert(prefix);
            delta.added.push(prefix);
        }
        versions.push((set.apply_delta(&delta), model));
        let (set, model) = &versions[step + 1];
        check_search(set, model, &edited_addresses);
    }
    for (index, (set, model)) in versions.iter().enumerate() {
        check_search(set, model, if index % 30 == 0 { &addresses } else { &edited_addresses });
    }
}

#[test]
fn host_tables_agree_with_the_model_in_every_version() {
    for member_count in [0, 1, 17, 300, 6000] {
        check_versions_with_host_tables(member_count, |number| number);
        check_versions_with_host_tables(member_count, |number| !u128::from(number));
    }
}

/// Checks that `index` reports every set that has an address, and only those unless it is uncertain. A set that is `None`
/// has not been adopted. Returns the number of certain matches.
fn check_member_index<A: Address>(index: &MemberIndex, sets: &[Option<&AddressSet>], addresses: &[A]) -> u32 {
    let is_ipv6 = A::BITS == 128;
    let levels = (1..=sets.len()).fold(0, |levels, set_number| levels | index.get_levels(set_number, is_ipv6));
    let mut certain_count = 0;
    for (chunk, level) in addresses.chunks(MAX_QUERIES).zip([Level::new(), Level::baseline()].into_iter().cycle()) {
        let mut reported = vec![BTreeSet::new(); chunk.len()];
        let matches = dispatch!(level, simd => index.search(simd, levels, chunk, |query, number| _ = reported[query].insert(number)));
        for (query, address) in chunk.iter().map(|address| address.to_ip_address()).enumerate() {
            let (is_found, is_uncertain) = (matches.found >> query & 1 == 1, matches.uncertain >> query & 1 == 1);
            assert_eq!(is_found, !reported[query].is_empty());
            for (set_number, set) in (1..).zip(sets).filter_map(|(set_number, set)| Some((set_number, (*set)?))) {
                let is_reported = reported[query].contains(&set_number);
                assert!(
                    is_reported == set.contains_address(address) || (is_reported && is_uncertain),
                    "{address} in set {set_number}"
                );
            }
        }
        certain_count += (matches.found & !matches.uncertain).count_ones();
    }
    certain_count
}

#[test]
fn a_member_index_agrees_with_every_version_that_it_has_adopted() {
    let (mut certain_count, mut refused_count) = (0, 0);
    for (seed, (set_count, member_count)) in (0..).zip([(1, 0), (3, 50), (40, 600), (300, 30)].repeat(2)) {
        let random = &mut StdRng::seed_from_u64(seed);
        let generate_member = |_| match generate_prefix(random, 0.02) {
            prefix if seed < 4 => prefix.addr().into(),
            prefix => prefix,
        };
        // The sets overlap so much that buckets overflow.
        let pool: Vec<IpNet> = (0..3 * member_count + 5).map(generate_member).collect();
        let (mut ipv4_addresses, mut ipv6_addresses) = (vec![0, u32::MAX], vec![0, u128::MAX]);
        for address in pool.iter().flat_map(|prefix| [prefix.network(), prefix.broadcast()]) {
            match address {
                IpAddr::V4(address) => ipv4_addresses.extend([address.to_bits(), address.to_bits() ^ 4]),
                IpAddr::V6(address) => ipv6_addresses.extend([address.to_bits(), address.to_bits() ^ 4]),
            }
        }
        let first_versions: Vec<AddressSet> =
            (0..set_count).map(|_| pool.choose_multiple(random, member_count).copied().collect()).collect();
        let (index, mut sets) = (MemberIndex::build(&Vec::from_iter(&first_versions)), first_versions.clone());
        for step in 0..400 {
            let set_index = random.random_range(0..set_count);
            let [removed, added] = [(); 2].map(|()| pool.choose_multiple(random, 2).copied().collect());
            sets[set_index] = sets[set_index].apply_delta(&AddressDelta { removed, added });
            let is_adopted = index.adopt_version(set_index + 1, &sets[set_index]);
            assert!(is_adopted || step >= 2 || seed >= 4);
            refused_count += u32::from(!is_adopted);
            if [0, 5, 20, 100, 399].contains(&step) {
                let adopted = (1..).zip(&sets).map(|(number, set)| index.adopt_version(number, set).then_some(set));
                for sets in [Vec::from_iter(adopted), first_versions.iter().map(Some).collect()] {
                    certain_count += check_member_index(&index, &sets, &ipv4_addresses);
                    check_member_index(&index, &sets, &ipv6_addresses);
                }
            }
        }
    }
    assert!(certain_count > 5000 && refused_count > 100, "{certain_count} certain, {refused_count} refused");
}

#[test]
fn a_member_index_distinguishes_every_ipv4_address() {
    let members: Vec<_> =
        (0..1500u32).map(|number| AddressSet::from_prefixes(&[number.to_ip_address().into()])).collect();
    let (index, mut reported) = (MemberIndex::build(&Vec::from_iter(&members)), BTreeSet::new());
    for first_address in (0..1u32 << 24).step_by(MAX_QUERIES) {
        let addresses: [u32; MAX_QUERIES] = std::array::from_fn(|query| first_address + query.az::<u32>());
        let record_match = |query: usize, number| reported.extend((number != 0).then_some((addresses[query], number)));
        dispatch!(Level::new(), simd => index.search(simd, HOST_LEVEL, &addresses, record_match));
    }
    assert!(reported.into_iter().eq((0..1500).zip(1..)));
}

#[test]
fn threads_adopt_versions_of_one_member_index_concurrently() {
    let get_host = |number: u32| IpNet::from(number.to_ip_address());
    let large_set: AddressSet = (1000..100_000).map(get_host).collect();
    let (index, barrier) = (MemberIndex::build(&[&large_set; 4]), std::sync::Barrier::new(4));
    let add_members = |set_number| {
        barrier.wait();
        (0..500).fold(large_set.clone(), |set, number| {
            let set = set.apply_delta(&AddressDelta { removed: vec![], added: vec![get_host(number)] });
            assert!(index.adopt_version(set_number, &set));
            set
        })
    };
    let sets = std::thread::scope(|scope| {
        [1, 2, 3, 4].map(|set_number| scope.spawn(move || add_members(set_number))).map(|thread| thread.join().unwrap())
    });
    check_member_index(&index, &sets.each_ref().map(Some), &Vec::from_iter(0..2000u32));
}

#[test]
fn ipv6_addresses_with_equal_hashes_are_distinguished() {
    let mut addresses_by_hash = HashMap::new();
    let find_collision = |address: u128| Some([addresses_by_hash.insert(address.compute_hash(), address)?, address]);
    let random = &mut StdRng::seed_from_u64(1);
    let addresses = std::iter::repeat_with(|| random.random()).find_map(find_collision).unwrap();
    for members in [&addresses[..1], &addresses[1..], &addresses] {
        let model: BTreeSet<_> = members.iter().map(|address| IpNet::from(address.to_ip_address())).collect();
        check_search(&model.iter().copied().collect::<AddressSet>().with_host_tables(), &model, &addresses);
    }
}

#[test]
fn packed_delta_is_refused_by_another_base_of_the_same_length() {
    let create_set = |hosts: [u32; 2]| AddressSet::from_iter(hosts.map(|bits| IpNet::V4(Ipv4Addr::from(bits).into())));
    let delta = create_set([1, 2]).pack_delta(&create_set([2, 3]));
    for other_base in [[0, 2], [1, 3]] {
        assert_eq!(create_set(other_base).apply_packed_delta(&delta), None, "{other_base:?}");
    }
}

#[test]
fn corrupt_packed_delta_is_refused_or_gives_a_valid_set() {
    let random = &mut StdRng::seed_from_u64(1);
    let [base, next] = [(); 2].map(|()| AddressSet::from_iter((0..20).map(|_| generate_prefix(random, 0.3))));
    let (bytes, mut valid_count) = (postcard::to_stdvec(&base.pack_delta(&next)).unwrap(), 0);
    for _ in 0..20_000 {
        let mut corrupt = bytes.clone();
        *corrupt.choose_mut(random).unwrap() = random.random();
        if let Some(set) = postcard::from_bytes(&corrupt).ok().and_then(|delta| base.apply_packed_delta(&delta)) {
            assert_eq!(AddressSet::decode(&set.encode()), Ok(set));
            valid_count += 1;
        }
    }
    assert!((100..19_000).contains(&valid_count), "{valid_count}");
}

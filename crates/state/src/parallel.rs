//! Spreads the work of one large entry over a few threads, because later entries wait for it.

/// Fixed, so that no result depends on the machine.
const THREAD_COUNT: usize = 8;
/// Starting the threads takes as long as the work for about 100 VMs.
pub(super) const MIN_PARALLEL_VM_COUNT: usize = 512;

/// Returns the results of both functions, which run on two threads if `is_parallel`.
pub(super) fn run_both<A: Send, B>(
    is_parallel: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    if !is_parallel {
        return (first(), second());
    }
    std::thread::scope(|scope| {
        let (thread, second_result) = (scope.spawn(first), second());
        (thread.join().expect("the function does not panic"), second_result)
    })
}

/// Splits `items`, which concern `vm_count` VMs, into consecutive chunks. Returns the results of `process_chunk` in order.
pub fn process_in_chunks<T: Send, R: Send>(
    mut items: Vec<T>,
    vm_count: usize,
    process_chunk: impl Fn(Vec<T>) -> R + Sync,
) -> Vec<R> {
    if vm_count < MIN_PARALLEL_VM_COUNT {
        return vec![process_chunk(items)];
    }
    let (chunk_length, process_chunk) = (items.len().div_ceil(THREAD_COUNT), &process_chunk);
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        while items.len() > chunk_length {
            let chunk = items.split_off(items.len() - chunk_length);
            threads.push(scope.spawn(move || process_chunk(chunk)));
        }
        let first_result = process_chunk(items);
        let results = threads.into_iter().rev().map(|thread| thread.join().expect("process_chunk does not panic"));
        std::iter::once(first_result).chain(results).collect()
    })
}

/// Maps one item for each VM. Returns the first error in their order.
pub(super) fn try_map_vms<T: Send, R: Send, E: Send>(
    items: Vec<T>,
    map_item: impl Fn(T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let (vm_count, mut results) = (items.len(), Vec::with_capacity(items.len()));
    let map_chunk = |chunk: Vec<T>| chunk.into_iter().map(&map_item).collect::<Result<Vec<R>, E>>();
    for chunk in process_in_chunks(items, vm_count, map_chunk) {
        results.extend(chunk?);
    }
    Ok(results)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_and_the_first_error_follow_the_order_of_the_items() {
        for count in [0, 3, MIN_PARALLEL_VM_COUNT, 5001] {
            let items = Vec::from_iter(0..count);
            assert_eq!(try_map_vms(items.clone(), Ok::<_, ()>), Ok(items));
        }
        let refuse_some = |item: usize| if item % 1500 == 1499 { Err(item) } else { Ok(item) };
        assert_eq!(try_map_vms(Vec::from_iter(0..5000), refuse_some), Err(1499));
    }
}

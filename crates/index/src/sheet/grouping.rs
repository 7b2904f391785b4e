use super::LANES;
use super::label::Member;

const CELLS: usize = 512;
type Signature = [u8; CELLS];
static K: std::sync::LazyLock<[usize; 6]> = std::sync::LazyLock::new(|| [("MODE", 0), ("EVEN", 0), ("CMP", 512), ("GROW", 0), ("LOW", 0), ("GAP", 0)].map(|(n, d)| super::knob(n, d)));

pub(super) fn arrange(replicates: &mut [Member<'_>]) -> Vec<usize> {
    let mut sizes = Vec::new();
    let per = replicates.len().div_ceil(replicates.len().div_ceil(K[2])).next_multiple_of(LANES);
    for some in replicates.chunks_mut(per) {
        if some.len() <= if K[5] > 0 { 1 } else { LANES } { sizes.push(some.len()); continue; }
        let signatures: Vec<Signature> = some.iter().map(signature).collect();
        let mut order: Vec<(u32, u16)> = (0..some.len() as u16).map(|place| (distance(&signatures[0], &signatures[place as usize]), place)).collect();
        let mut left = &mut order[..];
        while !left.is_empty() {
            let mut size = if K[1] == 1 { left.len().div_ceil(left.len().div_ceil(LANES)) } else { left.len().min(LANES) };
            let &(_, furthest) = left.iter().max().expect("some are left");
            let seed = &signatures[usize::from(furthest)];
            for (apart, place) in &mut *left {
                *apart = distance(seed, &signatures[usize::from(*place)]);
            }
            left.sort_unstable();
            if K[3] > 0 {
                let mut envelope = *seed;
                let near = left.len().min(K[3]);
                for taken in 1..size {
                    let (added, best) = (taken..near).map(|n| (growth(&envelope, &signatures[left[n].1 as usize]), n)).min().unwrap();
                    if K[5] > 0 && (growth(&[0; CELLS], &envelope) + added > K[5] as u32 * 650 || K[4] > 1 && added * (taken as u32).min(8) > K[4] as u32 * 650) { size = taken; break; }
                    left.swap(taken, best);
                    envelope.iter_mut().zip(&signatures[left[taken].1 as usize]).for_each(|(e, s)| *e = (*e).max(*s));
                }
            }
            sizes.push(size);
            left = &mut left[size..];
        }
        let arranged: Vec<_> = order.iter().map(|&(_, place)| some[usize::from(place)]).collect();
        some.copy_from_slice(&arranged);
    }
    sizes
}

fn signature(member: &Member<'_>) -> Signature {
    let mut signature = [0; CELLS];
    let scale = 255.0 / (member.squared_norm as f32).sqrt();
    for peak in member.peaks {
        let cell = ((((peak >> 8) + 100) / 500).wrapping_mul(0x9e37_79b9) >> 23) as usize;
        let share = (peak & 255) as f32 * scale * if K[4] == 1 && peak >> 8 > 450_000 { 0.6 } else { 1.0 };
        signature[cell] = signature[cell].max(if K[0] == 0 { 30 } else { share as u8 });
    }
    signature
}

fn distance(one: &Signature, other: &Signature) -> u32 {
    if K[0] == 2 { return one.iter().zip(other).map(|(one, other)| u32::from(one.abs_diff(*other)).pow(2)).sum(); }
    one.iter().zip(other).map(|(one, other)| u32::from(one.abs_diff(*other))).sum()
}
fn growth(one: &Signature, other: &Signature) -> u32 {
    one.iter().zip(other).map(|(one, other)| u32::from(*one.max(other)).pow(2) - u32::from(*one).pow(2)).sum()
}

//! Finds members of structures, and enumerators, in the kernel's type information (`Documentation/bpf/btf.rst`).

const MAGIC: u32 = 0xeb9f;
const STRUCT: u32 = 4;
const UNION: u32 = 5;
const ENUM: u32 = 6;

/// A type's name, kind and size, followed by `items`.
#[derive(Clone, Copy)]
struct Type<'a> {
    name_offset: u32,
    kind: u32,
    /// Whether the offset of each member also has its width.
    has_bit_fields: bool,
    items: &'a [[u8; 4]],
}

pub(super) struct TypeInformation<'a> {
    /// The id of a type is its index plus one.
    types: Vec<Type<'a>>,
    strings: &'a [u8],
}

impl<'a> TypeInformation<'a> {
    /// Returns `None` if `bytes` is malformed or has an unknown kind of type.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let [magic, header_length, type_offset, type_length, string_offset, string_length] =
            bytes.as_chunks().0.first_chunk()?.map(u32::from_ne_bytes);
        let sections = bytes.get(header_length as usize..).filter(|_| magic & 0xffff == MAGIC)?;
        let get_section = |offset: u32, length: u32| sections.get(offset as usize..)?.get(..length as usize);
        let (mut words, mut types) = (get_section(type_offset, type_length)?.as_chunks().0, Vec::new());
        while let Some((header, rest)) = words.split_first_chunk::<3>() {
            let [name_offset, information, _] = header.map(u32::from_ne_bytes);
            let (kind, item_count) = (information >> 24 & 0x7f, (information & 0xff_ffff) as usize);
            let word_count = match kind {
                2 | 7..=12 | 16 | 18 => 0,
                1 | 14 | 17 => 1,
                3 => 3,
                ENUM | 13 => 2 * item_count,
                STRUCT | UNION | 15 | 19 => 3 * item_count,
                _ => return None,
            };
            let items;
            (items, words) = rest.split_at_checked(word_count)?;
            types.push(Type { name_offset, kind, has_bit_fields: information >> 31 == 1, items });
        }
        Some(Self { types, strings: get_section(string_offset, string_length)? })
    }

    fn has_name(&self, name_offset: u32, name: &str) -> bool {
        let text = self.strings.get(name_offset as usize..).and_then(|text| text.strip_prefix(name.as_bytes()));
        text.is_some_and(|rest| rest.first() == Some(&0))
    }

    /// Returns the offset of a member in bits. It may be inside anonymous members.
    pub fn find_member(&self, structure: &str, member: &str) -> Option<u32> {
        let is_structure = |item: &&Type<'_>| item.kind == STRUCT && self.has_name(item.name_offset, structure);
        self.find_nested_member(self.types.iter().find(is_structure)?, member)
    }

    fn find_nested_member(&self, parent: &Type<'_>, member: &str) -> Option<u32> {
        parent.items.as_chunks().0.iter().find_map(|item: &[_; 3]| {
            let [name_offset, type_id, offset] = item.map(u32::from_ne_bytes);
            let offset = if parent.has_bit_fields { offset & 0xff_ffff } else { offset };
            if name_offset != 0 {
                return self.has_name(name_offset, member).then_some(offset);
            }
            let child = self.types.get(type_id.checked_sub(1)? as usize)?;
            matches!(child.kind, STRUCT | UNION).then(|| self.find_nested_member(child, member))??.checked_add(offset)
        })
    }

    pub fn find_enumerator(&self, name: &str) -> Option<u32> {
        let items = self.types.iter().filter(|item| item.kind == ENUM).flat_map(|item| item.items.as_chunks().0);
        let mut items = items.map(|item: &[_; 2]| item.map(u32::from_ne_bytes));
        items.find(|&[name_offset, _]| self.has_name(name_offset, name)).map(|[_, value]| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_inside_anonymous_ones_and_enumerators_are_found_and_no_prefix_is() {
        let strings = b"\0outer\0first\0inner\0FLAG\0";
        let types: [&[u32]; 4] = [
            &[0, 1 << 24, 4, 32],
            &[0, 1 << 31 | UNION << 24 | 1, 4, 13, 1, 2 << 24 | 5],
            &[1, STRUCT << 24 | 2, 16, 7, 1, 0, 0, 2, 64],
            &[0, ENUM << 24 | 1, 4, 19, 8],
        ];
        let type_length = u32::try_from(4 * types.concat().len()).unwrap();
        let header = [MAGIC | 1 << 16, 24, 0, type_length, type_length, strings.len().try_into().unwrap()];
        let bytes = [bytemuck::cast_slice(&header), bytemuck::cast_slice(&types.concat()), &strings[..]].concat();
        let information = TypeInformation::parse(&bytes).unwrap();
        let offsets = ["first", "inner", "inn"].map(|member| information.find_member("outer", member));
        assert_eq!(offsets, [Some(0), Some(69), None]);
        assert_eq!(["FLAG", "FLA"].map(|name| information.find_enumerator(name)), [Some(8), None]);
        assert!((0..bytes.len()).all(|length| TypeInformation::parse(&bytes[..length]).is_none()));
    }
}
